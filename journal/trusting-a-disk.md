# Trusting a disk

Raft assumes that a disk remembers. Ours may be a restored copy, or empty, and a replica cannot tell.
It then votes twice in a term, or forgets a batch that it acknowledged, and an answered write is lost.
Any three of the seven disks may be in that state at once.

## What we tried

The numbers here are from spikes/protocol at 7852344.

| Design | What happened |
|-|-|
| Trust every disk, as Raft does | Lost a result within 9 seeds with three voters, and 37 with seven. |
| Fence and floor: a starting replica polls the others, raises its term above theirs, and stays out until its log reaches theirs | Lost a result, because pre-votes let an unpolled candidate hold a forgotten vote above the fence. It also stalled with six of seven up if the floor's holder died, could not replace one disk of three, and forced an election at every restart. |
| The floor without the fence | Lost a result within 304 and 483 seeds. |
| Distrust every boot until a committed roll names it | No violation in 187,270 seeds. |

We chose the last. Its rules head [trust.go](../internal/replica/consensus/trust.go). It has one path for warm
and cold starts, and leaves the Raft library unmodified. A restart on a true disk costs no election,
and one on an old or empty disk at most one (the story `cost-of-a-restart`).

The price is availability. With three disks in doubt, a cold start needs all seven voters, and a
majority that is only just one cannot spare a restart. Status says for whom it waits, and an operator
may vouch for disks at their own risk. Allowing one old disk would have let five start.

## What the first draft got wrong

- Raft grants a vote again to the same candidate, which may have forgotten that it led that term.
- Rollbacks that never overlap still add up, unless acknowledgements are bound to boots.
- A leader remembers how much of the log a follower had. That caused panics, wrong commits and storms.
- Capped acknowledgements made the leader send its tail again and again.

## Why we believe it

Random search missed two real flaws in the spike, so we do not rest on seeds alone.

- [Stories](../internal/proof/sim/stories) stage each known attack on the production code, with seven voters.
  Removing the rule that stops one loses a write in that story: see [the simulator](simulator.md).
- [Spin](../internal/proof/spec/README.md) checks rules 3 to 7 for three voters exhaustively, in up to 7.4 million
  states. Removing any of them gives a counterexample.

Our first model kept a backup of the disk in its state, and took each commit, proof and election as a
step of its own. It had passed 4 million states, with only two terms, when we stopped it. Letting an
old disk be any log that had existed, and taking at once the steps that only enable others, brought the
same bounds down to 559,415.

None of this is a proof for seven voters, or for long logs.

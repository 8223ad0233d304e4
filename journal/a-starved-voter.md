# A starved voter

**The problem.** On separate machines, one follower had about one core left. The leader handed over twice in a second, because "that voter reaches more of the others", and the lead then stayed at a worse site for 31 s.
Each voter reported how many it exchanged packets with. A voter that is short of time loses the leader first, since the leader sends it most. So whoever led seemed to have the worst links.

## How we reproduced it

Stopping a follower for three quarters of the time was not enough. `starved-5m.json`, cut to 30 s, had no election before any change, and windows of 29 to 32 ms on a separate quiet machine of 32 cores. The leader and its neighbours lose a stopped process at the same time.

**Our wrong guess was that the starved voter gives up the leader.** Losing only the leader's packets to it moved nothing in the simulator: its timeouts count ticks, and grow while it stalls. It is the leader that gives up the voter.
`TestAStarvedFollowerNeitherMovesTheLeadNorHoldsUpCalls` therefore also loses the packets between those two, in one second of every two.

| Ten simulated seconds | Elections before | Slowest call | Elections after | Slowest call |
|---|--:|--:|--:|--:|
| Seven voters | 4 | 29 ms | 0 | 16 ms |
| Seven, with another voter starved | 4 | 31 ms | 0 | 18 ms |
| Three | 6 | 38 ms | 0 | 20 ms |

## Options

- **Wait longer before moving for one voter's sake.** With three voters that one is a whole site, whose cut link would then go unmended. Not built.
- **Use the count of stalls.** A starved voter stalls about three times a second, which is too near the mark of 2.5 for a voter that stutters. Not built.
- **Report the share of time for which the process stands still.** We chose this. A starved voter has about 0.7, one that stutters 0.15, and one on a noisy host 0.03.

A voter counts as away if that share is 0.2 more than twice the usual one, or if it is saturated and takes twice as long for a command. Such a voter is in nobody's count, has no say in the choice of a successor, and sets no pace.
One that stands still also sends its clients away in an overload, and holds back no sweep.

With 3 million accounts and 400,000 commands offered a second, a starved follower caused no election. The cluster answered 291,000 and 267,000 a second beside it, and 242,000 in the window before, which held the start of the overload. That is one run.

The share takes about a second to pass the mark. A link that fails within that second can still move the lead once. Releases before 1.5.0 report no share.

## The one election of a later run

[One run](release-1.5.0-against-1.4.0.md#bad-machines) of `starved-5m.json` had an election, and its logs are gone. Its host took 122 s of processor time. In that build a starved voter's stalls helped to make the others wary, so that 9 ms of silence could depose the leader.
That was mended afterwards, and `TestNoTakeoverIsNeedless` has the case. We cannot show that it was the cause.

We ran it nine more times, cut to 45 s, with a tenth or a fifth of the accounts and of the rate. The machine was crowded, with floors of 27 to 234 ms. Every answer was right.
Six runs had no election, and three had one. In one the leader's own loop had stood still for 116 ms, and in two it handed over because it kept stalling. So none was the starved voter's doing.
In the simulator, with brief stops of every host beside it, a starved voter caused no takeover in 40 tellings at the leader's site, or in 40 at another.

[Six runs on a quiet machine](full-cores.md#what-we-did) starved a follower for 14 s, at the full size and rate. The three of the present build had no election for it, and the windows that lay within that time had 29 to 30 ms.
One of the three runs before it had one more election than its frozen leaders explain. Its last window, in which the starving ended, had 48 ms. We kept no logs there, so that one is not traced either.

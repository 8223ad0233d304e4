# A majority that serves

**The rules in this entry are modelled, and NOT yet built.** [spec/README.md](../spec/README.md#rules-that-are-planned) states them, with their counterexamples and the bounds of each search.
This entry says how we chose them.

## The problem

[A voter distrusts its disk at every start](trusting-a-disk.md), so the cluster stops whenever fewer than four voters have stayed up and any one is away.
A check of real clusters found eight outages that were still stopped after 20 s. In four of them, six of the seven voters were healthy.
The voters are also fixed for life. We wanted to mend both, and still withstand three old disks of seven.

Random search had missed two flaws in the first protocol, so we modelled this one before writing any code.

## Serving through restarts

| Option | Verdict |
|-|-|
| Withstand fewer old disks | Rejected. It gives up the promise that the rules exist for. |
| A restarted process keeps its predecessor's nonce, if the disk is unchanged | Unsafe. The Raft library asks for votes before it syncs, so the next process can win on them with a shorter log. A test on the real library lost a committed entry. |
| A witness in the machine's memory, which the disk must equal | A crash between a sync and the witness stops the cluster again. |
| A witness that the disk must not be behind | Unsafe alone. A voter can run on another machine, and return to a disk and a witness that are both old. |
| The same, and rolls record their doubts | Chosen. It ends six of the eight outages, and stops nothing. |
| Excuse a voter that is away, from the commit of that entry | Unsafe. The voter helps to commit one more entry, and the rest then elect without it. |
| Bar it from the append, and do without it from the commit | Chosen. It ends the two power cuts, which no witness survives. |

Excusal has a price. If three more voters are lost while a healthy one is excused, the cluster waits, where today it serves.
We accept that, since one voter is away for hours during a repair, and a healthy one stays excused for moments.

## Changing the voters

| Option | Verdict |
|-|-|
| The library's rule: a change acts once it is applied | Unsafe, in adding and in removing. A counterexample needs one change, one election and one old disk. |
| The same, promising only a strict minority of each membership | Unsafe, with three entries. It would also withstand only two old disks while there are six voters. |
| The rule of Raft's thesis: a change acts from its append | Unsafe. A deposed leader can remove the one voter that remembers. |
| Excuse a voter before removing it, and add a voter as excused | Rejected on paper. It needs no new kind of quorum, but three voters could then admit a fourth only while all three were up. |
| Both memberships, from the append until the commit is known | Chosen. No violation, and it needs neither the witness nor excusal. |

Changing one voter at a time is safe in plain Raft because majorities of neighbouring memberships share a voter. We need them to share one that *remembers*.
"All the voters" of the smaller membership and a majority of the larger may share only old disks.

We had meant to promise safety while old disks are a minority of every membership that an old disk remembers. On paper that is not enough: a true disk that is merely behind
can campaign in a past membership, with votes from copies that are older still. So rule 16 speaks of every disk. In return it allows half of an even membership.

## What else the model found

- **A bug in the code.** A founder could take an operator's word for a boot that had not elected it, and commit twice at one index of one history.
  It takes a paused founder and a second, mistaken vouch. It is [mended](bugs.md), and `NO_FOUNDERS` brings it back in the model.
- **Doubts cannot be compared by index,** as the first model did. A mistaken vouch shortens the log, and a new doubt then looks older than the witness. Terms come first.
- **`vouch` and the witness conflict.** A vouched boot counts before any quorum has saved the roll that doubts it, so a witness that it left on another machine still passes.
  Those who meet that witness have seen nothing that could warn them, so we found no rule for the replicas. Rule 18 makes it part of the operator's word, and that is a new way for an operator to be wrong.
  It showed only when we let a late vote make a boot a founder, as the mended code does: until then no search had a voter that both moved and was vouched for.
- **Excusal weakens `vouch`.** An excused voter must not count even when it is vouched for. So four true disks could be left with no way to start, and we need an override that ends excusals and admits to a possible loss.
- **Snapshots** need only carry what a counter reads from the log. Leaving out any one of the four things loses a write.
- **Timers** needed nothing, since the model already lets every step happen at any moment.

## Wrong guesses

- We expected the library's rule to be safe under a strict minority, and 175,935 states with two entries agreed. A third entry broke it: a leader that is slow to apply
  goes on counting in a membership that no disk holds as its latest. That search stays in `spec/check larger`, as a counterexample. It is also a warning about every "no violation" at small bounds.
- We moved the `NO_11_COMMIT` search to cheaper bounds, where it found nothing, because its counterexample needs one more boot. It went back to its first bounds.
- Our first tries at removing parts of rules 15 and 16 found nothing either. One needs an old copy rather than an empty disk, and the other a cluster that starts with two voters.
- Two searches with moves and three boots were too ambitious, one with a change of voters and one with a vouch and two campaigns. Each ran out of memory at 28 million states, so the script has them with two boots.

## Why we believe it, and how far

Spin exhausts three or four replicas and up to three entries. With the new features switched off, the extended model visits exactly as many states as the first model of
the witness and excusal did, in all five searches that we compared. A search in Go reaches seven voters for those two, but not for changes of voters.

`spec/check` runs 84 searches, in 80 s on four cores of a busy machine. [What is not covered](../spec/README.md#what-is-not-covered) is as important as what is.
The simulator must still mix these rules with old disks once they are built.

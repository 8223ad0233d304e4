# A majority that serves

[spec/README.md](../internal/proof/spec/README.md#rules-10-to-19) states these rules, with their counterexamples and the bounds of each search.
This entry says how we chose them, and what [building the witness and excusal](#building-the-witness-and-excusal) taught us.

## The problem

[A voter distrusts its disk at every start](trusting-a-disk.md), so the cluster stopped whenever fewer than four voters had stayed up and any one was away.
A check of real clusters found eight outages that were still stopped after 20 s. In four of them, six of the seven voters were healthy.
The voters were also fixed for life. We wanted to mend both, and still withstand three old disks of seven.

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

Excusal has a price. If three more voters are lost while a healthy one is excused, the cluster waits, where it used to serve.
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
  It takes a paused founder and a second, mistaken vouch. It is [mended](bugs/first-release.md), and `NO_FOUNDERS` brings it back in the model.
- **Doubts cannot be compared by index,** as the first model did. A mistaken vouch shortens the log, and a new doubt then looks older than the witness. Terms come first.
- **`vouch` and the witness conflict.** A vouched boot counts before any quorum has saved the roll that doubts it, so a witness that it left on another machine still passes.
  Those who meet that witness have seen nothing that could warn them, so we found no rule for the replicas. Rule 18 makes it part of the operator's word, and that is a new way for an operator to be wrong.
  It showed only when we let a late vote make a boot a founder, as the mended code does: until then no search had a voter that both moved and was vouched for.
- **Excusal weakens `vouch`.** An excused voter must not count even when it is vouched for. So four true disks could be left with no way to start, and we need an override that ends excusals and admits to a possible loss.
- **Snapshots** need only carry what a counter reads from the log. Leaving out any one of the four things loses a write.
- **Timers** needed nothing, since the model already lets every step happen at any moment.

## Wrong guesses

- We expected the library's rule to be safe under a strict minority, and 175,935 states with two entries agreed. A third entry broke it: a leader that is slow to apply
  goes on counting in a membership that no disk holds as its latest. That search stays in `internal/proof/spec/check larger`, as a counterexample. It is also a warning about every "no violation" at small bounds.
- We moved the `NO_11_COMMIT` search to cheaper bounds, where it found nothing, because its counterexample needs one more boot. It went back to its first bounds.
- Our first tries at removing parts of rules 15 and 16 found nothing either. One needs an old copy rather than an empty disk, and the other a cluster that starts with two voters.
- Two searches with moves and three boots were too ambitious, one with a change of voters and one with a vouch and two campaigns. Each ran out of memory at 28 million states, so the script has them with two boots.

## Why we believe it, and how far

Spin exhausts three or four replicas and up to three entries. With the new features switched off, the extended model visits exactly as many states as the first model of
the witness and excusal did, in all five searches that we compared. A search in Go reaches seven voters for those two, but not for changes of voters.

`internal/proof/spec/check` runs 84 searches, in 80 s on four cores of a busy machine. [What is not covered](../internal/proof/spec/README.md#what-is-not-covered) is as important as what is.

## Building the witness and excusal

| Question | Choice | Rejected, on paper |
|-|-|-|
| Where do doubts and excusals live? | Every roll repeats them all, about 110 bytes for seven voters. The log's head saves the last committed roll and those after it, and a snapshot carries one. | An entry for each excusal, as in the model. A start would have to scan the log, and truncation would have to undo each kind of entry. |
| Who ignores a barred voter's attestations? | That voter, which makes none. The tally of attestations did not change. | The counter. It may have learned of a readmission from a later term's snapshot, and would then count an attestation from before it. |
| When is an excused voter readmitted? | As soon as it is heard, even if it is far behind. | Once it has caught up. That stretches the one new stop from a round trip to minutes. |
| And when a second voter leaves? | After that one has been away for five seconds too, and only if a proven majority is there. | At once. In the first outage the leader would append a readmission as site A went dark. It could not be committed, and the cluster would then wait for the very voter that it had excused. |
| How does an override end excusals? | With the bit that already marks an era which accepted a loss. | A flag in the history. Votes are counted before there is a history. |
| Where is the witness? | One file of 56 bytes in `/dev/shm`, in a folder that only this user can write. Its checksum is seeded with the machine's boot id. | Beside the log's count of synced saves, which is restored together with an old copy. |

Writing the witness takes 0.5 to 0.8 µs, once for each sync. Three alternating drills at 10,000 commands a second used 0.45 to 0.67 cores a replica before, and 0.46 to 0.52 after.
The machine was so overloaded that their waits say nothing, and one run raised an alarm for a moment's loss of its majority.

### The outages, on real processes

[outages.txtar](../cmd/rulebook/testdata/scripts/starting/outages.txtar) plays the first seven on one busy machine, at 200 calls a second, and checks that every call ran once.
These times are from one run, with a tiny state. They run from starting the replicas to the next answer, so a large state adds the time to load it.

| Outage | Seconds |
|-|--:|
| One voter is away, and site A loses power | 0.8 |
| One is away, and sites B and C lose power | 1.0 |
| One is away, and the rest restart in turn | 1.3 |
| Site A is lost, and one voter restarts | 0.8 |
| The same, after two of A have returned | 0.2 |
| Site A is lost while a voter restarts | 0.7 |
| Site C is lost, and two voters restart | 0.8 |
| Of three voters, one is away and one restarts | 1.2 |

### What served before, and now stops

All of it is one situation, which needs five voters or more. A voter has been cut off or frozen for five seconds, with its process alive, and so is excused. Before its readmission is committed,
the others lose their proven majority, and at least one of them stays away. For seven voters, that is any of these:

- Site A is lost while the voter is away, and the voter then returns.
- Site A is lost within about a round trip of its return.
- Three others are lost one after another, all within five seconds of the first. After that, the leader would have readmitted it.
- Two others lose power and come back, as a third is lost.

The returning voter used to make a fourth. Now the cluster waits for one of the missing with its witness, or for all of them, and `vouch` needs `--accept-loss`.
A voter that was down, and not just cut off, did not count before either. We take the trade because repairs last for hours, and power cuts hit whole sites.

### How it is tested

Each outage has a story, and so has each attack that we could stage. Sixteen planted bugs each remove a part of a rule. Stories catch fourteen, and `TestOutages` the other two.
That test's random storms spare most witnesses, move voters between machines, and excuse after a quarter of a second. Its first 3,300 seeds, with 15,000 moves and 7,000 bad disks, found no fault in the code.

That is weaker evidence than it sounds. We planted four subtler bugs for it: no doubts, a witness for any boot, a witness that advances while unproven, and witnessed acknowledgements that no roll names.
We let two of those searches finish, and 2,000 seeds missed both. Such an attack needs four or five faults in a fixed order, so the first two have stories and the others have unit tests.

Two of our own explanations were wrong:

- We first told the operator that ending an excusal could lose answers because the missing voters had answered without the excused one. Spin's counterexample says otherwise.
  True disks hold all those answers. The danger is that they fail later, and the old history, which never needed the excused voter, carries on.
- A story passed with the roll left out of the snapshot. The wiped voter had forced an election, and got the roll from the log after all.

# The simulator

Faults on real processes are slow, and do not come again on request. So a replica does no I/O, and
[internal/proof/sim](../internal/proof/sim) runs whole clusters of it, with the real state machine and sandbox, in
one goroutine. A seed decides the weather and replays exactly. A [story](../internal/proof/sim/stories)
stages one case by hand on the same machinery, since random search missed two real flaws in
spikes/protocol at 7852344.

    go test ./internal/proof/sim -run Seeds -seeds 10000
    go test ./internal/proof/sim -run Stories/figure-8 -logs
    go test ./internal/proof/sim -tags long -run Wide -seeds 2000
    go test ./internal/proof/sim -tags mutants -run Mutants -v

It does not run the real storage, transport or server, and flips no bits in memory. Those have their
own tests, and the drill.

## Bugs in the replica, and what found them

| Bug | Found by |
|-|-|
| The log was trimmed past what Raft had applied, which panicked. | seed 219 |
| With two clocks heard, the lower was taken, even if a year behind. | seed 355 |
| A parcel could stand twice in the log, so a refused command could still run. Writes sent once without an id now check this. | reading seed 355's trace |
| A replica whose snapshot proved damaged while it was copied never wrote another, if only its copiers could make a majority. | seed 1515; `lost-snapshots` |
| One bad host in a bare majority halted the sound ones, as each stall counted against all. | review; `one-wrong-in-a-bare-majority` |
| With four voters halted, the other three said that they served. | review; `halted-majority` |
| After a split, some replicas said only that they were catching up. | `wrong-choice` |
| Resolve told the operator to choose a replica, which then refused. | `wrong-choice-after-restarts` |
| Two replicas could be chosen at once. | review; `split-three-ways` |
| A chosen replica could contradict an answer that no seal recorded. | review; `chosen-replays-wrongly` |
| A dispute about a released batch counted as open. | review; a test in package attest |
| A chosen replica could write a snapshot from before the seal that refutes it, and could go on writing unattested ones. | review; no test of its own |
| A deposed leader that copied a later snapshot could seal a batch that its log lacks. | review; no test of its own |
| A halted replica saved the log without trimming it. It now copies a snapshot whenever its log has grown by the most that others keep. | review; `halted-and-trimming` |
| Where no majority agreed, the evidence was empty: witnesses spoke only of what they had released. | the audit; `evidence-without-a-majority` |
| A late packet from a voter's earlier boot displaced the new boot's acknowledgement. With no write to follow, the new boot never learned that its roll was committed. | seeds 130189 and 163812; a test in package consensus |
| A leader whose only snapshot was damaged re-elected itself for ever, though a voter could not catch up from its log. | seed 176925; `leader-without-a-snapshot` |

Seed numbers are as they were then: any change to the replica or the weather deals them anew.

One limit remains. Resolve knows an answer from the log's seals, from its own boot, and from the voters
that it has heard. If all who released an answer restart or are lost before it is sealed, about 20 ms
later, a replica that miscomputed it could be chosen.

## A hundred thousand seeds

Some 7,000 seeds had passed, and then the long run found the last two bugs above. Both cost service, and neither an answer.
With them mended, **seeds 100,000 to 200,799 passed at b96d6a3:** 14.8 million answers, 1.4 million crashes and 240,000 disks rolled back, in five minutes on 72 cores.

At 6b34a58, 28,000 new seeds from 4000000 ran over six searches, and two failed, of which seed 4025218 of `TestOutages` found [a new bug, since fixed](bugs/late-packet-voids-a-witness.md).
In the other, seed 4014131 of `TestChangesOfVoters`, a learner that was cut off is removed at level 2 while the cluster shrinks to one voter, which is the open bug of `removed-voter-outlives-its-witnesses-at-level-2.txt`.
At dc91995, 14,400 more from 5000000 had two failures, 5009019 and 5009378 of that same search. By their logs, each is a member that was removed at level 2 and runs on.

Twice a failure seemed to be gone when it was not. The replay command that we printed ran seed 1, since `go test` took our `-trace` for its own.
And the second mend changed its seed's storm before the bug was reached, so its pass proved nothing. The story fails without the mend, and passes with it.

## Corrections to the simulator

Two were made after seeds had failed, so someone who had not made them checked each.

**A failing disk outlived the storm** (seeds 324, 606 and 922). The calm mends a disk by crashing its
host, which did nothing to a host that was down. This correction is as strict as before: in a storm
only live hosts are crashed, so a host can still boot on a failing disk.

**The host with the wrong clock no longer counted among the last majority.** Two voters of three, with
clocks a year apart and no time in the log, rightly wait. But the correction spared that host in every
run, so nothing checked that a bare majority serves with a wrong clock in it. That was too loose. It is
now spared only with three voters, before any answer.

**A damaged snapshot could be one bad disk too many** (seed 4178). Of three voters, one lagged, one was
rolled back, and the third lost the only snapshot that its trimmed log followed from. The state was
gone, and the cluster rightly stayed down. A log that no sound snapshot leads up to now counts as a
spoilt disk. The reviewer made this third correction, and someone else checked it afterwards.

The verdict: it is as strict as the promises. We promise service while at most a minority of disks are old, empty or
damaged, and seed 4178 had two of three. A disk newly counts only if its own snapshot was damaged or set aside, so every storm
that is now withheld has more than a minority of bad disks. The count is even harder on the cluster than the promise, since a damaged
snapshot that a neighbour can replace counts for nothing. No check was loosened.

It did leave one thing untested. Beyond that budget we still promise no wrong answer and a clear halt, and the halt was not clear: a replica
with no snapshot to copy said for ever that it was loading its state. It now says what it lacks, and `no-snapshot-anywhere` holds that.

The review also found the judge too kind. The calm restarted whatever had halted, and repair hid any
bug that made one replica differ. Now a host may halt, or give up its state, only for a fault that the
run dealt. A snapshot must be of a batch that proves final, and power often fails just after an answer.

**[Since corrected](changed-tests.md): the operator could fail to resume a paused sweep** (seed 3002307 of `TestChangesOfVoters`, at 0d65f6c). Once a second it looks at a random host, and if
that shows a pause, sends `resume` to another random host. Nine of twelve had been removed, and all eight tries of the calm went to those. So the run ended with
"r12 has not finished an upgrade", though the replicas were right to stay paused. With the same storm, it passes once `resume` goes to a running voter.

## Planted bugs

Each is a small edit to the source, built through an overlay, so production code has no hooks.

At first each had a build of its own, which took 7 to 8 processor-seconds, and each process took 7 more to prepare the rules. The tests' cache brings the second to 1.
Leaving out debug information saved only a seventh of the first, since every package that imports the edited one is compiled again. So now one program holds them all:
each edited function begins with a branch to an edited copy of itself, and the environment names the bug. The 117 then took 370 processor-seconds in all.
The control is now the very story or seed that caught a bug, run again without it. Before, it was 300 seeds, though a bug might be caught in a later one.

| Caught by | Bug, and the violation |
|-|-|
| `figure-8` | no-term-condition, mix-terms: lost |
| `forgotten-vote` | no-barrier, bare-majority, uncommitted-roll, no-ack-limit, attest-unproven: lost |
| `rollbacks-in-turn` | unnamed-acks: lost |
| `power-fails-before-a-sync` | attest-before-sync: lost |
| `leads-a-term-twice` | regrant: two leaders |
| `diverged-leader` | no-hash-check: a sound replica is outvoted |
| `replay-from-mid-migration` | replay-under-the-wrong-version: a sound replica is outvoted |
| `snapshot-from-a-later-term` | ignore-decided: a log from a later term than its leader's |
| `wrong-clock` | own-clock: a receipt is lost |
| `wrong-clocks-at-one-site` | median-of-those-heard, time-forgotten-at-a-restart: a wrong time |
| `commits-stall`, `cost-of-a-restart`, `lost-attestations`, `lost-snapshots` | no-watchdog, no-reelection, no-repeat, no-new-snapshot: no progress |
| `four-empty-disks` | count-blank: a leader is elected that may lack a write |
| `chosen-replays-wrongly` | forget-own-answers: a wrong snapshot is offered |
| [The stories of witnesses and excusal](a-majority-that-serves.md#how-it-is-tested), and `TestOutages` | Sixteen more, from witness-ignores-the-log to pardon-unasked |
| one of the first 40 seeds | no-nonce, no-heartbeat-limit, trim-unapplied, over-budget, snapshot-before-release, parcel-taken-twice, parcel-sent-to-two-terms, convert-twice |

- Our first run seemed to catch nearly all, and showed nothing: two stories failed with no bug planted.
  The test now starts with that control, and names the story that must catch each bug.
- 400 seeds missed attest-before-sync. Hence its story, and the power losses after answers.
- The simulator does not catch the spike's no-pacing. We staged it with a 4.8 MB tail and reordered
  packets, and counted 75 to 82 appends with the rule or without it. Our guess is that the window of 16
  large messages ends the storm. A test in package consensus holds the rule: without it, a tail of 100
  entries is sent 40 times in one tick.
- The spike's two floor mutants belong to a design that we did not build.

## What a seed costs

About 0.2 s of CPU, half of it in making 16 MiB sandbox memories. Mapping them instead of allocating
them moved the cost to the kernel: 160 seeds took 40 s of CPU against 38 s, set-up included. The
interpreter saves the compiling and spends it again: 26 s against 28 s for 80 seeds. Reusing memories
would help, but a fresh instance is how the machine gets rid of a bad one. We left it alone.

## Thirty tellings

An independent tester told the stories 30 times each. Two fail in other tellings than the three of CI, and neither costs an answer.
`silent-site.txt` misses its 250 ms in 4 of 120. In the one that was read, the third voter to campaign won. It later missed in 10 of 400. Elections have a tail, and we promise a second. So `TestASilentSiteCostsUnderASecondAndMostlyUnder250ms` requires that of 400 tellings, and 250 ms of 95%. They took at most 298 and 217 ms.
`deaf-leader.txt` fails in 4 of 100, and the system is at fault. The deaf leader hears no better voter, so it ranks itself first, and its successor gives way to its campaign. The election takes about 100 ms longer, and goes to a worse site.
Ranking a voter last while it hears no majority passed 300 tellings of 300. That had to [wait for a bug of level 2](bugs/deaf-leader-delays-its-successor.md) to go.
The thirty tellings, and the attacks on [the challenge](bugs/late-packet-voids-a-witness.md) and [the hand-over](bugs/hand-over-lets-a-vain-era-spread.md), ran with that change.

## At the level that users run

Until release 1.3.0 every run began at format level 1, and only 9 of 231 stories reached level 3. Now each begins at the highest level, and `TestStormsAcrossARaise` begins at the lowest that is served, and raises it in the storm.
All 117 planted bugs were still caught, by the same stories, and all the searches passed with their old seeds.

Three tests of forged parcels still passed, but had ceased to test anything. They read the victim's boot from the log, which hides it from level 3 on. They now overhear it, as a parent can.

Seed 130 of the new `TestStormsAcrossARaise/WideReckless` failed with "two leaders", as [seed 910274 once had](bugs/slow-clock-runs-a-key-twice.md). All three disks had been put back to before term 3, and restarts had undone two of the three vouches.
All the voters then held an ordinary election, in term 3. Nothing that a replica can read tells that from a first election in that term, so the check was wrong, and not the system.
The test already forgave a lost batch after such an election. It now also ends a run there if every disk had gone back to before the term. That was one seed of 300. A second leader still fails it in any other case.

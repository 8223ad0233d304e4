# The fixed cost of a batch

## The problem

At 27c786c7 a follower among seven took 0.58 cores at 1,000 commands a second, where the commands themselves need under a tenth of that.
`perf` found no hot spot. It found 14,700 context switches a second, or 35 for each of about 420 batches. We wanted a third of that processor time, with no longer waits.
**We reached 56 to 72%, not a third.** The rest of this entry says why.

A packet passed from its reader to the loop, and its answer from the loop to a writer. Whenever a goroutine readies another, Go wakes a spare thread, which spins and goes back to sleep.
Each ordinary system call in an idle process also wakes the runtime's monitor thread, which then polls every 20 µs. And every voter told every other of every batch.

## The least that a batch needs

A follower must wake for the batch, execute it on cold caches, sync it, and tell the leader and those who wait. That is one wake-up, 2.4 more in the sync, and about three writes.
The sync alone takes 75 µs of processor time in a bare loop. Ticks and reports come on top: an idle follower takes 0.06 cores, where it took 0.09.

To see the floor, we built a replica with one thread for Go, and with raw system calls for the disk too. It still took 0.28 to 0.33 cores.
So at 420 batches a second no plumbing reaches 0.19 on this machine. Only fewer batches would, and callers would pay for those.

## What we kept

The runs are of `workloads/trickle.json`, cut to 6 s, with seven voters on 16 cores of a virtual machine that had other work. Each row adds to the one before, and is one run.

| | A follower's cores | Its switches a second | The leader's cores | p50, p99 in ms |
|---|--:|--:|--:|--:|
| 27c786c7 | 0.57–0.60 | 14,700 | 0.76 | 14.1, 25.5 |
| Turns, direct writes and quiet sockets (3b329d4c) | 0.54–0.56 | 10,700 | 0.69 | 14.4, 27.2 |
| Attestations for those who wait (f55f914f) | 0.40–0.43 | 8,700 | 0.64 | 14.3, 27.4 |

**Whoever brings news takes the loop's turn.** The loop is now a lock. A reader takes it once its socket is empty, and a lane after a brief job. If it is taken, the holder passes the news on to the loop's own goroutine.
A turn ends with one write for each peer. TLS cannot resume a partial write, so a buffer lies beneath it, and the connection's writer sends whatever the kernel did not take at once.
Two timers also woke threads by being set: each read's deadline, and the loop's alarm. Both are now left alone while they are nearly right. We did not measure these parts separately.

**An attestation goes at once to the leader, and to the replicas whose commands the batch holds.** The others release it by the seal in a later batch. Safety never rested on delivery.
The simulator found three faults in the first version:

- With observers, the leader told everyone again, since their parcels bear aliases. It now remembers who carried each. Followers cannot know, and still tell everyone.
- A voter that miscomputed could give up its state before the bystanders had heard its hash, so they found the fork only through reports. In a dispute everyone is now told.
- After a three-way fork, voters had released different amounts, which narrows an operator's choice. Everyone is now told for half a second after the catalog changes.
  `chosen-replays-wrongly.txt` still met that in one of 400 tellings, and in none of 400 when everyone was always told. Since [the review](reviews/batch.md), everyone is also told while a module is staged.

**Zeros are written ahead of the log.** Since [a fix](bugs/caller-forges-log-records.md) ended the reuse of write-ahead files, each sync of a larger batch had to allocate blocks. Zeros bring the speed back, and hold nothing that a caller chose.
The log's bytes now reach the disk three times, not twice. These are two runs of 300 bare writes and syncs, on ext4 without a journal:

| Median µs, and processor µs | 300 bytes | 40,000 bytes |
|---|--:|--:|
| Appending | 226/228, 79/70 | 523/402, 184/136 |
| Over zeros | 239/262, 79/80 | 246/298, 88/103 |
| Over zeros, with `O_DIRECT` | 225/244, 75/79 | 247/289, 78/96 |
| With `O_DSYNC` too | 231/250, 77/78 | 265/277, 79/91 |

That is the one cost of [the fixes](what-the-fixes-cost.md) that we found between the replicas. We did not bisect them, so it may not be all of the fifth that they seemed to cost.

These three changes together, against the commit before them, in one pair of runs on 32 cores with 300,000 accounts: at 60,000 commands a second a follower took 1.51–1.80 cores before, and 1.56–1.67 after, leaving out one that was being profiled.
Offered 400,000, the cluster answered about 275,000 before and 340,000 after. Later runs of the new code on the same busy machine gave 250,000, so that gain is not established.

**A busy loop looks for calls once a millisecond, and feeds the machine before it answers.** With one voter on 16 cores at 600,000 commands a second, we timed the turns and the lanes, in one run each:

| | Turns a second | The loop is busy | The machine waits for it | p50, ms |
|---|--:|--:|--:|--:|
| Before | 7,400–9,200 | 50–58% | 24–29% | 173 |
| Calls are gathered (c34bff89) | 600–670 | 48–49% | 16–19% | 23 |
| The machine comes first (7267316d) | 690 | 52–58% | 11–16% | 23, and 114 in another run |

Other work on execution landed between the first two rows. The log's lane was busy for 13 to 30% of the time. Among seven saturated voters the loop takes 9 to 16%, and the machine waits 1 to 3% for it.

## All together

Two alternating pairs of the same short workload on 32 cores. The new code is 2e567c18, which also has the work on the front door and on execution. The host was slower than in the first table.

| | 27c786c7 | 2e567c18 |
|---|--:|--:|
| A follower's cores, on average | 0.78, 0.72 | 0.44, 0.42 |
| The leader's | 1.02, 0.93 | 0.61, 0.60 |
| p50, ms | 14.6, 14.3 | 13.9, 13.9 |
| p99 | 26.8, 26.2 | 25.5, 25.4 |
| Peak memory, MiB | 189, 198 | 302, 284 |

We did not split the memory by cause. Three voters of one core each, at 10,000 a second, took 0.39 and 0.36 cores before, and 0.37 and 0.32 after. Their p50 was 24.1 and 23.4 ms before, and 26.0 and 23.7 after.

With seven voters on four cores at 1,000 a second, killing the leader left gaps of 68, 55, 55 and 66 ms before, and 73, 74, 67 and 69 after.

**Bursts are still slow.** With 2,500 clients, going from 15,000 to 150,000 a second for up to half a second, the p99 was 228 ms before, and 197 and 174 after. The drill itself ran 30 ms late in the last.
In the simulator, where processor time is free, such a burst adds no wait (`TestOrderingTakesATenfoldBurstAtOnce`). So we suspect the cost of so many connections, and not the leader's queue.

**A starved cluster still changes its leader.** With seven voters, the drill and 2,500 clients on four cores, offered over ten times what they could answer, the new code changed leaders four times in two minutes, and the old never, in one run each.
A shorter run had one hand-over, for "it keeps stalling", and no lost leader. We did not find out whether writing to peers within the turn makes a starved leader stall more.

## What lost

| Trial | Result |
|---|---|
| Batches every 4 ms, not 2 | 0.30–0.36 cores, but p50 rose from 14.3 to 15.9 ms |
| One thread for Go while the load is light | 0.34–0.39 cores. A burst would meet one thread, and changing their number stops the world |
| Raw system calls for the log, the mark and the witness | A quarter fewer switches, and no less processor time. A disk that hung would also hang the collector |
| `O_DIRECT` | Nothing, as the table shows |
| Huge pages for Go's heap (7772a6e0) | 0.41 cores against 0.49 in one pair, but other runs without them also took 0.41. At 60,000 a second, 5% less processor time and a p99 of 67 ms against 32. The runtime cleared the gigabyte that we only meant to mark |

The first three were switches of a few lines, and the fourth a bare loop, so they have no commit.

## Wrong guesses

- **That the hand-offs were most of it.** Removing a quarter of the switches saved 6%. A packet that is never sent saves far more than a cheaper way to send it.
- **That reports in JSON mattered.** Parsing them is 7% of an idle follower, or under 0.01 cores. A second format was not worth that.

## Left to try

- The leader could hold batches back from voters that no caller's nearest majority needs. On paper followers would then handle 57% as many, but only between about 300 and 3,000 commands a second, and each answer would lose its spare.
- A third of a busy loop's time is handing out answers, which could run beside it. Or the machine's lane could have its next job queued.

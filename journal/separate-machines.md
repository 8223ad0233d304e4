# Making it fast on separate machines

Seven virtual machines of 8 cores at three sites, with a load machine at each. Their network is a tunnel that costs each machine most of a core,
and one machine can be twice as slow as another. Unless it says otherwise, a figure is **one run** of 45 s: 3 million accounts, 1,000 clients,
the usual mix, and a rewrite from 20 s. Single runs there are noisy, so we trusted only large or well-explained differences.
The final figures are in [the earlier figures](earlier-figures.md).

## Where we began

Just before the baseline (15be39e), with 30 million accounts at 60,000 a second: p50 25 ms, p99 64 ms, a worst window of 770 ms, one election,
and a rewrite of 381 s. The profile did not blame the rules. The state machine took under a fifth of a replica's time, and the rest went to system calls,
to waking threads and to the tunnel. So we went after waits and packets before instructions.

## Executing on append, against after commit

| 60,000 a second, batches of 1 ms, one worker | p50 | p99 of a window with no upgrade |
|---|--:|--:|
| After commit (the baseline, 81eb110; measured at 15be39e, on 30 million accounts) | 25.5 ms | 43 to 54 ms |
| On append (85ebafc) | 13.9 ms | 26 to 42 ms |

That is the 10 ms that the paper promised. The change is one line, since the [undo log](undo-log.md) and the rule that only a batch of the current
term is attested were there from the start. We wrote here that the simulator and its stories passed unchanged. That was wrong: eleven minutes later
0e1d3e5 eased stories that were failing. [They have been restored](changed-tests.md#the-stories-that-0e1d3e5-eased-are-restored). The change also let us drop the packet that Raft sends to every
follower whenever the commit index moves, and its answer: half of Raft's packets.

## One copy a site, against sending to all six

The spike expected the leader's link to be the limit. We built a relay (302b3d8, removed in 8cd7d38): the first healthy voter of a site passes a batch on.

| 120,000 a second | The leader sends | p50 | Worst window |
|---|--:|--:|--:|
| To all six | 29 MB/s | 16.0 ms | 34 ms |
| A relay, first attempt | 21 MB/s | 16.5 ms | 53 ms |
| A relay, with every append taking the same way | 20 MB/s | 17.2 ms | 40 ms |

In the first attempt, an empty append sent directly could overtake a relayed one, which we believe cost a rejection and a round trip each time.
**We kept sending to all six, compressed.** S2 takes a command to about 40 bytes, so the leader sends 58 MB/s of its 120 at 250,000 a second,
and execution gives out first. A relay would also make one slow voter delay two. It is worth another look beyond 400,000 a second.

## The worst window was the upgrade's first second

| Cause | How we knew | What we did |
|---|---|---|
| Activation waited 300 ms for the last voters, and one that was still compiling then stalled its clients | A wait of 516 ms at a price change | Wait for every voter that serves, and for none that is away |
| 32 chunks of a module at once are 12 MB on the leader's link | Arithmetic, and 75 ms in that window | Three at a time, compressed |
| Twelve sandboxes of 16 MiB were made on the first commands of a version | The log said `held up by=executing for=70ms` at the activation | Make them when the module is compiled, outside the heap |
| BBR paces a burst by the trickle before it | One run with and one without: 36 against 27 ms in that window | Ask for Cubic between replicas |

With batches of 2 ms, which halve the packets again, all but the third took the worst window at 60,000 a second from 44 to 27 ms.
We made several of them together, and do not know the share of each.

## Stalls that were not ours

Every 20 s or so, one machine's network stood still for 200 to 500 ms. Its processes ran on, and its TCP timeouts rose. A seventh of the clients
waiting 400 ms is more than 1% of a window, so one such stall made the worst window 282 ms in a run that was otherwise at 27.

We thought of having a follower fetch missing batches from its neighbour, and send parcels through it. That mends only some of the links.
**A standby connection in the client mends them all:** when answers are twice as late as usual, it pings a second replica at its site, and moves if that
answers in time. It cannot help when the stalled machine is the leader, or the client's own.

We also wanted a replica to hold its commands for longer before it calls itself a minority, since one stall had it refuse 3,277.
A story requires the refusal within 400 ms, and we left that as it is.

## A site's return cost more than its loss

At full size and 120,000 a second, cutting off the leader's site cost 1.0 s, and letting it back in cost 2.1 s. Part of that was a second cut, between two of the four
that were left, which lasted a second and which we cannot explain. But the leader's output also rose from 7 to 54 MB/s, and a neighbour stopped hearing it.
Each of three returning voters had 4 MiB in flight, which is 100 ms of the leader's link in all, queued before the batches that a bare majority was waiting for.

| In flight to each voter | The window of the return: p99, and longest | Whole-run p99 |
|---|--:|--:|
| 4 MiB | 215 ms, 257 ms | 178 ms |
| **1 MiB** | 74 ms, 105 ms | 82 ms |

Those are on machines of 4 cores, at 60,000 a second, after a cut of 35 s. The price is a ceiling of about 30 MB/s to the farthest voter, three times what 250,000 commands a second need.

## The sweep's pace

| Rule | Result |
|---|---|
| The busiest replica executes 70% of the time | At 180,000 a second, windows of 75 to 111 ms: the average hid bursts |
| Up to 85%, but give way when more than 3 batches wait anywhere | 38 ms at 180,000. But 30 million records at 120,000 a second took 338 s |
| The same, tolerating 12 ms of backlog while under 125,000 records a second, with batches that stretch to 4 ms under pressure | 121 s for those, and a worst window of 63 ms |
| The same, but only up to 60% once it is above those 125,000 | Kept: see below |

The last change came from the full-size runs at 60,000 a second, three of each. The rewrite was using a quarter of its five minutes, while the number that matters most was missed.
A replica that is 85% busy takes six times as long as a stall to recover from it.

| Busy at most | Worst window, ms | p99 of the whole rewrite, ms | Rewrite, s |
|---|--:|--:|--:|
| 85% (38982de) | 54, 193, 74 | 41, 36, 36 | 78, 88, 81 |
| **60%** (ab9a6c9) | 36, 73, 76 | 31, 35, 51 | 119, 183, 268 |

**The median worst window did not move, and still misses 50 ms.** The sets did not alternate, and only their first runs shared machines, so the machines differ by more than the rules do.
We kept 60% on weaker evidence: in two runs of three, an ordinary window of the rewrite fell from about 35 ms to 31. In the third, the sweep averaged under
125,000 records a second, where both rules are the same. The price is a rewrite twice as long. We did not measure 120,000 commands a second again.

The slowest of seven sets the pace, and that is nearly always the one writing a snapshot, or one on a slow host. It was 75% busy while the others were at 42%.

## Trying for 250,000 a second

| Attempt | p50 | Worst window |
|---|--:|--:|
| Six workers, batches of 2 ms | 26.0 ms | 2,187 ms |
| The sweep gives way to a backlog, and workers overlap with adopting their results | 26.6 ms | 1,257 ms |
| That, with batches of 4 ms | 22.5 ms | 84 ms |
| That, with four workers and batches of 2 ms | 19.8 ms | 174 ms |
| Four workers, and batches that stretch | 23.0 ms | 694 ms |

None meets 50 ms, and the last three differ by less than one machine's bad minute. We kept four workers since they use less processor time.
At this rate the machine lane of the slower machines is over 90% busy. More than half of that is serial: storing records, compacting partitions,
keeping receipts and hashing. **That is the limit now, and it is ours, not the hardware's:** a third of each machine is idle.
Two things were left to try. Conversions could run well ahead on idle cores, since a record in the old layout cannot change. And compaction could leave the lane. We [did both](converting-ahead.md).

## The second round

We did the first of those, which also did away with compacting after the sweep: see [converting ahead](converting-ahead.md). Then we logged every wait above 45 ms, with its replica and its lag, and probed the network beside the drill.

| What the long waits were | What we did |
|---|---|
| The load generator's collector, every 3 s, making commands 20 to 35 ms late | [Put it off](one-machine.md#the-tail-was-the-drills-own). That corrects the measurement, and is no gain for the system |
| One replica on a slow host, answering steadily but late | [Clients leave it](client-failover.md#a-replica-that-is-only-slow) |
| One way between two machines standing still, for 80 ms to 1 s | Standbys at other sites too. Nothing helps if it is the leader's way to a majority |

| 30 million accounts, 60,000 a second | Worst window, ms | Rewrite, s | The control's p99, ms |
|---|--:|--:|--:|
| Before (ab9a6c9) | 36, 73, 76 | 119, 183, 268 | 28 |
| After (8920103) | 47, 42, 52 | 129, 100, 109 | 33, 37, 35 |

The sets did not alternate, and we do not know each change's share. The later machines were slower: their hosts took up to a third of some replicas' time,
and the controls' own worst windows were 45, 46 and 47 ms. So on those machines a rewrite no longer shows above what they do anyway.

**At 120,000 a second a slow replica held the sweep at 75,000 records a second,** for a minute at a time, and the rewrite took 277 s. We thought that giving way could not help it, since commands were now nearly all of its work.
So we tried a floor that ends a migration in 270 s (221eb3f). **That seems to have been wrong.** On other machines the rewrite took 205 s, but a replica on a slow host fell out of service,
the worst window was 690 ms, and 1,309 commands were refused. One run of each does not prove the cause, but the waits matter more than the minutes, so we removed the floor (88e5973).

**Losing the leader cost more than before:** 971 ms when it was frozen, against 482. The election still took 270 ms, so we suspected the standbys' pings, of which a stall now sets off up to seven a client.
We froze the leader five times in each of three runs, on those same machines with 3 million accounts. With one ping the longest waits were 553 to 633 ms, with three 580 to 875, and with seven about 570 to 610.
So it was not the pings. We believe that it is the backlog, which slow machines in mid-sweep take longer to clear, but did not show that.

# Making it fast on one machine

**The problem.** Seven replicas, 1,000 clients and the network share 32 cores. [The baseline](baseline.md) collapsed there at 60,000
commands a second. That no longer happens, but **we still miss part of this column of [the targets](../docs/targets.md):** see [the figures](earlier-figures.md#one-machine).

All figures are from virtual machines with 32 AMD cores and nothing else to run. Their hosts took up to 7 cores away at times, and that moved the waits
more than many of our changes did. The *short workload* is `rewrite-5m.json` with a million accounts, for 15 or 20 s. Its figures are single runs unless we list several.

## The first round

At half the short workload's rate, alternately, worst windows went from 122, 91 and 118 ms (81eb110) to 53, 69 and 47 (34684b1), and the rewrite from 16 s to 10. At the full rate:

| | Cores | Taken by the host | Worst-window p99, ms | |
|---|---|---|---|---|
| As it was, under the profiler | all | 7.4 | 2,236 | |
| Each process told of its share of the cores | 20 | 3.6 | 133 | |
| Fewer wake-ups: the generator on a 1 ms beat, and commands do not wake a loop that waits to send | 25 | 0.9 | 178 | |
| Both | 20 | 0.1 | 94 | kept |
| Both, with a framed pipe in place of gRPC's stream (f90b21a) | 17.5 | 0.1 | 77 | removed |

The pipe needed a second connection, and so a handshake at every failover. Pinning replicas to cores (245 ms) and slower snapshots (216) were no better than their control (229).

## The tail was the drill's own

`rewrite-5m.json` then had a worst window of 90 ms, and 88 in a second run. We blamed the replicas' processor time, **and were wrong.** We took away one thing at a time (9d682f8):

| Short workload | p99 before the upgrade, ms | Mid-rewrite | The generator's lag, p99 |
|---|--:|--:|--:|
| As it was, twice | 85, 61 | 78, 72 | 22, 19 |
| No snapshots | 62 | 60 | 14 |
| Disks in memory | 58 | 64 | 18 |
| One worker | 68 | 78 | 19 |
| Twice the gap between batches | 69 | 80 | 17 |
| 99 clients | 30 | 41 | 2 |
| **No garbage collection in the drill** | **34** | 61 | **3** |

A thousand clients shared one collector, which real ones do not. The drill now leaves room for the whole load's garbage (fb98b17). That corrects the measurement, and makes the system no faster.

## Past gRPC, on its own connection

A client's commands are 8 to 17 ms apart, so they cannot share a write, and gRPC hands each from goroutine to goroutine. Now gRPC opens and ends the stream,
and its messages travel in frames beside gRPC's (507dc75). There is still one handshake. `BenchmarkOffer` at 60,000 a second went from 6.0 cores to 4.7.
In the short workload, the p99 at 120,000 a second before any upgrade went from 82 ms to 49, though the first of those runs had a fresh machine, which is slower.

With that, a rewrite at 120,000 was limited by the machine's two workers. Three cut its p50 from 339 ms to 43, and four gave 51. So a replica's share is rounded up, to five cores and three workers.

## A pause that stopped everything

In `failover.json`, almost nothing was answered while the leader was paused. We suspected a slow election, or the clients' patience. **Neither:** the election took 0.3 s.
Three voters had been cut off a minute before, and had never caught up, since under overload the others execute as fast as they do. The pause took the fourth.

A snapshot cannot close such a gap, as it is as old by the time that it is loaded. So a bare majority that is overloaded now rests for a third of its time,
while that helps another voter gain (cdcc426). Answers during the pause went from 6,589 a second to 160,708. The price was about 90,000 a second for 34 s.

At first a voter took itself for overloaded only if it had refused a command. The audit's clients wait for their answers, 3,000 at a time over several replicas, so often none was refused,
and in 3 of 22 episodes a fifth voter trailed for the whole 45 s. Logging each review showed voters with a job at 300 ticks of 300, and no refusal. Now nine ticks in ten count as overload too, and 20 episodes of 20 passed.

A replica that catches up also compiles only what its log runs, and times its replay, to take a snapshot where that is quicker (501621a).
Under lasting overload, one took three snapshots in turn and still stayed behind.

## Compiling is what is left

A load takes 1.05 s of processor time, so seven at once need more than the nine idle cores. It made the worst window of nearly every run in this table.

| Goroutines that compile | Submitted to active, s | p99 of that window, ms | |
|---|---|---|---|
| One, with 5 million accounts | 2.0, 1.9 | 39, 41 | |
| Two, with 5 million | 1.4, 1.6, 1.4, 1.3 | 57, 78, 39, 43 | kept |
| Two, and snapshots do not stand still meanwhile; four cores and two workers | 1.4, 1.5, 1.4, 1.4 | 55, 82, 64, 59 | |
| Two, short workload | 1.3 | 44 | |
| Two, with eight chunks in flight, not three | 1.2 | 62 | |
| Three, in six runs | 1.2 to 1.4 | 81 to 235 | |
| Four | 1.05 | 121 | |
| Four, with twelve chunks in flight | 0.94 | 96 | |

We chose the waits over the second. Three came in **by mistake,** with the third worker, and was there for this comparison. Alternately, in the short workload:

| | 9d682f8 | a7e03a1, compiling on three |
|---|---|---|
| p99 before any upgrade, ms | 70, 62, 67 | 42, 31, 33 |
| p99 in the last window | 59, 74, 85 | 49, 37, 39 |
| Worst-window p99 | 71, 74, 85 | **120, 74, 94** |
| Rewrite, s | 11.3, 12.1, 12.4 | 10.4, 9.0, 9.3 |

We blamed the third compiler for those worst windows, **which was too quick:** with two again, three short runs gave 83, 147 and 104 ms.
On three, `rewrite-5m.json` had given 84 and 276.

## One compiler, or two

The first table made one look better than two, so we tried it again (12ff946), alternately with its parent and with a new seed for each pair.

| `rewrite-5m.json` | Two (e1a41ca), kept | One (12ff946), removed |
|---|---|---|
| Worst-window p99, ms | 94, 76, 106 | 259, 62, 298 |
| The worse of the two windows with a compile | 75, 59, 65 | 77, 62, 148 |
| Slowest command | 149, 118, 179 | 415, 113, 464 |
| Refused | 0, 0, 0 | 0, 0, 268 |
| Price change, s | 1.4, 1.6, 1.5 | 2.6, 1.9, 2.1 |
| Rewrite, s | 48, 34, 41 | 82, 34, 41 |
| Cores taken by the host, on average | 1.5, 0.2, 0.6 | 2.5, 0.0, 1.5 |

**One gained nothing that we could measure, and added about 0.7 s to a price change.** Nor does this show that its waits are worse: its two bad runs lost more to the host,
and had their worst windows over 40 s after the last compile. In five runs of the six, the worst window had no compile in it. So compiling is not all that is left.

On a quieter machine we ran both again, in turn with the baseline: the short workload at half its rate, for 20 s, with the price change at 2 s and the rewrite at 5.

| | Baseline (81eb110) | Two | One |
|---|---|---|---|
| Worst-window p99, ms | 86, 91, 89 | 36, 46, 34 | 46, 35, 39 |
| p50 | 34, 33, 36 | 17, 17, 17 | 17, 17, 19 |
| Slowest command | 260, 178, 177 | 84, 94, 60 | 90, 65, 78 |
| Price change, s | 1.1, 1.0, 1.1 | 1.2, 1.2, 1.3 | 1.9, 1.9, 2.1 |
| Rewrite, s | 19, 20, 20 | 6.4, 6.5, 6.4 | 7.4, 7.1, 7.6 |
| Memory, GiB | 0.7, 0.7, 0.7 | 1.0, 1.0, 1.0 | 1.0, 1.0, 1.0 |
| The generator's lag, p99, ms | 9.4, 7.2, 7.4 | 2.1, 2.0, 2.2 | 2.1, 1.8, 3.1 |

Again the waits do not tell one from two. Against the baseline, waits are halved and a rewrite takes a third of the time, but a price change is slower and a replica needs more memory.
Each commit ran its own drill, so some of the gain in waits is [the drill's](#the-tail-was-the-drills-own).

**What we did not build.** The engine starts its own goroutines, so we cannot lower their priority. We put off cutting Go's collector and tracer out of a module, guessing that it would save a fifth of its code.
[It saved nearly two fifths](a-smaller-runtime.md). Two thirds of a snapshot's cost is compression, at 564 MB/s for 28% of its size. MinLZ's fastest level gave 834 MB/s for 24%, too little for a new format.

## Where a rewrite's time goes

`perf` over the whole machine for 12 s, early in a rewrite of 5 million accounts (1f4622c), once at each rate. At 120,000 the cluster was overloaded, with almost no sweep.

| Cores | 60,000/s | 120,000/s |
|---|--:|--:|
| Calls, with their conversions, storing and receipts, but for the guest's code | 5.5 | 9.9 |
| Scouts, likewise | 2.4 | under 0.1 |
| The guest's code | 2.3 | 2.6 |
| Snapshots, of which compressing | 2.4, 1.4 | 1.2, 0.9 |
| The replicas' connections to clients | 2.7 | 2.8 |
| The rest of the replicas | 3.2 | 2.7 |
| The drill, of which its delays | 5.0, 0.4 | 5.9, 0.4 |
| Idle | 8.3 | 6.8 |

**We found no large part to avoid.** A call costs about three times what it does in a benchmark. We believe that is cold caches and cores shared by two threads, but did not show it.
At 120,000 the machine's goroutine spends 2.4 cores of the seven replicas' 4.9 on storing (1.4), receipts (0.4), the undo log (0.3), adopting and hashing. That is spread over many functions, and we left them.
Resetting the sandbox is 11% of a call, and half of that would be 2% of the machine.

Runs differ by more than such changes do. So we tried five settings in one run, a second at a time in shuffled order, with the sweep fixed at 110,000 records a second:

| Each for 17 or 18 s | p50, ms | The median second's p99 |
|---|--:|--:|
| As it is | 21 | 36 |
| Three more threads for each replica | 22 | 37 |
| Snapshots not compressed | 21 | 35 |
| Snapshots standing still | 19 | 34 |
| Almost no sweep | 19 | 33 |

We had expected the snapshots and the sweep to starve the network's goroutines. **They cost 2 or 3 ms each.** That run's two bad windows, of 87 and 78 ms, were the two with [a compile](a-smaller-runtime.md#the-second-in-which-seven-compile).

## Catching up

`catch-up.json` kills a follower until it is 2 million commands and two upgrades behind, then wipes its neighbour, then kills all seven. No run had a violation.

| | 1f4622c | 47ddf9a, with probes | 112ea12 |
|---|--:|--:|--:|
| Cores taken by the host | 2.4 | 5.6 | 0.6 |
| The killed replica, from regaining its index, s | 61 | 178 | 36 |
| The wiped one, s | not before all were killed | not before all were killed | 41 |
| No answer, once all were killed, s | 15 | 46 | 20 |
| Unanswered | 0 | 558,573 | 0 |

In the second run the machine was overloaded throughout. It also showed the wiped replica copying from its neighbour, which was still catching up, a snapshot 4.5 million commands older than its own had been.
Now a voter that serves comes first (844d334). We have not measured what that gains.

**Both kinds of catching up missed their 30 s.** A replica replays about 175,000 commands a second, while 60,000 more arrive, and the nearest snapshot can be 40 s old. In the third run it was 27 s old.
With one that was 8 s old, and no upgrade before, a wiped replica took 13 s. [Now it copies the newest](catching-up.md), and 9a812c0 took 28 and 20 s, on a quieter host.

## Before the last figures

[The last figures](earlier-figures.md#one-machine), of 9a812c0, replaced these. Each is from another machine, so they show the spread, and neither a gain nor a loss.

- `rewrite-5m.json`, median and worst (a6f26fe): worst window 42 and 51 ms, slowest command 80 and 124 ms, rewrite 31 and 35 s, price change 0.89 and 1.002 s. The control's p99 was 31 ms.
- The same at 120,000 a second (112ea12): worst window 21 s, 286,358 refused, rewrite 82 s.

| `failover.json` | Longest waits: leader killed, its site cut off, leader frozen | Worst window while degraded | GiB |
|---|--:|--:|--:|
| a6f26fe, at 60,000/s | 441, 577, 376 ms | 67 ms | 3.5 |
| a6f26fe | 335, 748, 442 ms | 87 ms | 4.002 |
| 3f75344 | 289, 742, 467 ms | 78 ms | 3.9 |
| aff4fdc, overloaded, with 1,634 unanswered | 8, 9, 21 s | | 4.9 |

**Left open.** In the last, overloaded run, windows had fallen to 0.2 s while the site was cut off. Soon after it came back they rose to 34 s.
We suspected our latest changes, to the server's buffers and to catching up, so we ran the code before them and after, alternately, on a third machine.
The workload was `failover.json` cut to 65 s, with the rewrite from 10 s and the leader's site cut off from 20 to 35 s (seeds 51 to 53). Every answer was right.

| | Before (fe10d1c) | After (af02848) |
|---|--:|--:|
| p50, ms | 567, 359, 345 | 398, 399, 407 |
| Longest wait at the cut, s | 12.7, 6.7, 5.2 | 5.3, 5.0, 7.4 |
| Worst window, s | 28, 26, 21 | 26, 27, 24 |
| Rewrite, s | 73, 70, 68 | 70, 73, 70 |

So it is no regression, but it is real: all six runs were worst just after the site returned. Our guess is that the overloaded bare majority then rests for a third of its time,
as it is meant to, while the load goes on. We have not tested that.

## Saturated, in a rewrite

`saturate-5m.json` with `--rate-scale 1.25` offers 412,500 commands a second, which saturates both commits. They ran alternately on a quiet machine, each with its own drill and client.
The older drill has no `answered`, so for both we took the mean of the answers a second that the drill prints every two seconds.

| | 6f13989 | 67e8d1e |
|---|--:|--:|
| Answers a second, from 10 to 20 s | 78,700, 117,500, 115,500 | 195,700, 197,300, 213,000 |
| Refused | 866,527, 493,713, 560,163 | none |
| Unanswered | 117,055, 0, 0 | none |
| Rewrite, s | 73, 59, 58 | 40, 38, 36 |
| Most memory of a replica, GiB | 3.66, 3.81, 3.95 | 3.53, 3.71, 3.67 |

**The medians differ by 1.7 times, and the target was 1.4.** The first run of 6f13989 lost much more time to its host than any other. Our worst run is 1.67 times its best.

# Converting ahead of the sweep

On [separate machines](separate-machines.md#the-sweeps-pace), the goroutine that applies commands was 60 to 90% busy with a sweep of 110,000 to 250,000 records a second.
Workers shared the conversions, but that goroutine waited for them, copied each old record to the undo log, stored the new one, and then compacted the partition.
A sweep of 500,000 a second filled it, with only 60,000 commands a second beside.

## What we kept

A record in the old layout cannot change, except by its conversion, and that is a pure function of it. So nothing ties the work to its step.

*Scouts* (whose work idle workers have [since taken over](using-every-core.md)) convert the next 128 partitions, each into a new chain of pages, with the hashing done ([rewrite.go](../internal/machine/table/rewrite.go)).
Meanwhile such a partition only appends, as it does under a view. So a slot that has not changed means a record that has not.
A step adds up the sums and points the slots at the new cells. It converts whatever is not ready itself, which is all of it when there is one worker.
Once a partition is passed, the few records that commands had converted move to the new chain, and the old one is freed whole. Nothing is left to compact.

- **Scouts take the farthest partition first.** When they cannot keep up, the steps fill the gaps, and a scout that loses its core has tens of milliseconds before anyone needs its work.
- **A step and a call that meet at a record end the run,** and the later one runs again. A key is swept once, so that is rare however hot it is.
- **The undo log keeps the old cells,** and not a copy. So the memory of recent calls that rehearsals use no longer holds the sweep's conversions, which no call can tell apart anyway.

## Figures

`BenchmarkLane` on 30 million accounts and 8 cores, just after the activation, when most calls convert their own record too. Before (9d682f8) and after (54431eb) alternately, three times.
Other work shared the host, and moved any figure by up to a third. Over 100% means that it fell behind.

| Commands, and records swept, a second | Snapshot | Busy before, % | After | Cores before | After | p99 wait before, ms | After |
|---|---|---|---|---|---|---|---|
| 60,000, 125,000 | no | 51, 36, 52 | 38, 37, 31 | 1.5, 1.1, 1.5 | 1.5, 1.4, 1.2 | 2.3, 1.9, 2.4 | 2.0, 1.9, 2.1 |
| | yes | 53, 43, 58 | 38, 40, 30 | 1.9, 1.6, 2.1 | 1.9, 2.0, 1.5 | 2.4, 2.1, 2.5 | 2.0, 2.0, 1.8 |
| 60,000, 500,000 | no | 100, 96, 108 | **43, 43, 41** | 2.7, 2.4, 3.0 | 2.9, 2.9, 2.9 | 65, 25, 419 | 2.4, 2.5, 2.5 |
| | yes | 100, 98, 114 | **40, 47, 41** | 3.1, 2.8, 3.7 | 2.9, 3.5, 3.2 | 39, 19, 598 | 1.8, 4.7, 2.1 |
| 250,000, none | no | 49, 51, 66 | 54, 76, 72 | 1.5, 1.6, 2.0 | 1.6, 2.2, 2.1 | 2.2, 2.3, 2.6 | 2.4, 2.8, 2.6 |
| | yes | 71, 63, 61 | 64, 82, 62 | 2.7, 2.4, 2.2 | 2.4, 3.0, 2.3 | 3.2, 2.6, 2.5 | 2.6, 3.0, 2.7 |
| 250,000, 500,000 | no | 155, 145, 158 | **72, 98, 78** | 4.7, 4.4, 4.8 | 3.8, 5.1, 4.1 | 2,178, 1,779, 2,291 | 3.4, 16, 2.5 |
| | yes | 194, 148, 205 | **69, 95, 80** | 6.5, 4.9, 6.9 | 3.9, 5.4, 4.5 | 3,742, 1,927, 4,178 | 2.3, 63, 6.9 |

Calls alone look worse there, so we ran both at the same time, on five cores each and 8 million accounts, six times. At 250,000 calls they were alike: 54 to 68% busy before, 54 to 66% after.
At 60,000 with a sweep of 125,000, it was 49 to 57% and 1.4 to 1.6 cores before, and 32 to 35% and 1.2 to 1.4 cores after. The rest ran side by side too:

| | Before | After |
|---|--:|--:|
| Sweeping 8 million records flat out, as in catching up: seconds | 12.3, 9.9, 10.9 | 7.6, 7.3, 7.1 |
| The same: CPU seconds | 34, 28, 31 | 23, 22, 22 |
| Sweeping 30 million at 570,000 a second, beside a snapshot: CPU seconds, and peak memory | 128, 11.0 GiB | 106, 11.3 GiB |
| One core, `BenchmarkRewrite5m` with 2 million accounts: µs a conversion | 3.05, 3.00 | 2.53, 2.54 |
| The same: µs a command | 4.78, 4.59 | 4.65, 4.52 |

Both came to the same digests, and to the same chains, traces and reported failures on four of the machine's random histories.

## A sweep can now overtake a snapshot

A snapshot keeps every page that the sweep replaces ahead of it. At a million records a second, beside a snapshot of 200 MB/s, 8 million accounts went from 3.0 to 4.3 GiB.
So the leader now holds the sweep to 200 MB/s, where 30 million went from 10.8 to 11.3 GiB. That does not hold back a replica that is catching up, nor help one whose disk is slower still.

## A review, and a replay that held the records twice

Someone who had not written this read it for ways to lose a record or to fork, and found none. The tests had gaps, though. The table's model never settled an undo log,
so it never freed an old chain, and nothing counted pages: a planted leak passed. Both are mended. A new history in the machine puts a failed probation, a repair, a rollback, a pause and a schedule
in the midst of sweeps, beside real scouts, rewinds, snapshots and restores. With every freed page overwritten, it passed 100 seeds, and the table's model 2,500 runs.

Under the race detector, that history found a data race in two runs of three. A worker prefetched as many bytes as an average record has, and so could read past its record, where a step was appending.
It threw those bytes away, so no result was at risk. We could have hidden the read from the detector. Instead it now reads each cell's size first (f2f9e28), which has a price:
on one core and a million accounts, side by side, a command under v3 went from 4.42, 4.44 and 4.44 µs to 4.57, 4.54 and 4.58. Under v1 there was no difference.

The larger fault lay outside. The undo log holds the old chains until a later turn of executing settles them, and a turn was bounded only by 64 KiB of the log. Under load that is a few batches.
In a quiet cluster a batch is a sweep step and little else, so a replica that replayed them took seconds of the sweep in one turn. The pool never gives that memory back.
Now a turn also takes at most 64 batches (1857430). Counting steps would be more exact, but the loop would have to parse batches, and there is about one step to each.

| Three replicas on four cores, 3 million accounts, no load: peak MiB | Before | After |
|---|---|---|
| One is paused through a rewrite, and catches up | 1,909, 2,129, 1,998 | 1,474, 1,502, 1,508 |
| The other two, in those runs | 1,448 to 1,506 | 1,450 to 1,502 |
| Its seconds to catch up | 5.3, 5.1, 4.9 | 4.9, 4.9, 4.7 |
| All three are killed just after a rewrite, and restart (one run) | 1,687 to 1,746 | 1,363 to 1,385 |

## What else we tried

| Option | Result |
|---|---|
| Copying swept records to the undo log (f34e1ae) | Replaced in 10e518f. At 250,000 and 500,000 a second, copies for undo were a quarter of the goroutine's time. One noisy run each: 89% busy, and 68% without |
| Backing memory ahead by a 32nd of the pool, and not by 8 MiB | Kept, for 3% more memory. A view makes the table copy every index within seconds, which is a 20th of it. We did not measure its gain on its own |
| Decoding absent fields, short strings and runs of numbers in tight loops | Kept. In the sandbox's benchmarks, a command went from 2.72 to 2.55 µs and a conversion from 2.00 to 1.88 |
| A table of varint sizes | No difference |
| Reading ahead before a draft is stored | No difference: storing took 1.06 to 1.63 s of a run, against 1.29 to 1.70 |
| One more worker for each 100 calls, and not 40 | At 60,000 a second, 47 to 57% busy against 27 to 31%, to save a tenth of the CPU time |
| Workers locked to their threads, to keep their caches | Worse: 67 to 72% busy at 250,000 a second, against 46 to 63% |

## Wrong guesses

- **That the codec could be made twice as fast.** It is about a third of a command, but spread evenly over some fifty values. We got 6% of a command.
- **That restoring was slow in the table.** It takes 0.3 µs a record. Backing fresh memory took up to three times as much CPU time as that.
- **That a profile would show where a paced benchmark spends its time.** Its samples fall in step with batches of 2 ms. Only runs that fall behind gave steady shares.

## Where the limit is

Calls are as they were. At 500,000 a second with no sweep, the goroutine was 87 to 105% busy in five runs, and storing records was the largest serial part.
With 500,000 records a second beside, it does not keep up: 147 and 164%, on nearly seven cores. It also still waits for a worker that loses its core in the middle of a call.

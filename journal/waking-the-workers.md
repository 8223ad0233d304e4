# Waking the workers

**The problem.** At 300,000 calls a second, the goroutine that runs the state machine, the *lane*, [is full while cores idle](where-the-time-goes.md).
It takes 2 µs a call, against 1.2 when its workers never sleep. [We suspected](what-bounds-a-call.md) that Go wakes them one after another.

**That is the larger part.** Waking them all with one system call takes a quarter off the lane in the machine's benchmark, for an eighth more processor time.
We have not shown that a replica gains, so it is not in the product.

## Where a batch's time goes

`BenchmarkMachine` ran on seven cores of a separate quiet machine, with a million accounts and batches of 1,200 at 300,000 a second. A trial build (7c18f0773) timed each phase, and changed its variant every 25 batches.
These are means of six runs, in µs from the batch's start.

| | Go's channels | One system call |
|---|--:|--:|
| The block is filled | 21 | 22 |
| Its keys are guessed | 83 | 147 |
| It is planned, and the lane is back from ringing | 121 | 412 |
| A worker begins to draft, if it comes. The least and most of their means | 250 to 600 | 190 to 240 |
| The last draft is accepted | 2,003 | 1,496 |
| The commit ends | 2,367 | 1,779 |
| The batch ends | 2,394 | 1,807 |
| **Workers that came to draft at all** | **64%** | **84%** |
| The sixth worker came | 34 to 49% | 73 to 82% |

So the workers are not merely late. A third of them never come, in a job of nearly 2 ms.

Go wakes one thread, which wakes the next once it has found work. We infer that the kernel sometimes queues one of them behind a busy thread, and the rest then sleep on beside idle cores.
We did not trace the kernel. But in about one batch of five, a worker began on the core that the lane had begun on. That would also explain the lane's 0.3 ms in ringing: a worker that it wakes takes its core.

## The options

Each figure for the lane is one run's median. Both columns are µs a call.

| Each by itself | Lane | Processor, mean |
|---|---|--:|
| As it is | 1.99, 1.90, 2.01, 2.20, 2.04, 2.06 | 6.9 |
| **Workers sleep on a futex, and one call wakes them all** | **1.58, 1.58, 1.44, 1.54, 1.39, 1.44** | 7.7 |
| They are rung before the block is filled | 2.10, 2.24, 2.17, 1.96, 2.11, 2.13 | 7.2 |
| They linger ten times as long within a batch | 2.24, 1.78, 2.10, 1.97, 2.01, 2.23 | 7.7 |
| All that draft also commit | 1.89, 2.24, 2.14, 2.21, 2.13, 2.04 | 7.4 |

| Together | Lane | Processor, mean |
|---|---|--:|
| The last three | 1.80, 2.05, 2.20, 1.97, 2.06, 2.07 | 8.7 |
| The futex, and all commit | 1.57, 1.66, 1.48, 1.43, 1.43, 1.48 | 8.0 |
| All four | 1.52, 1.65, 1.52, 1.55, 1.51, 1.59 | 8.8 |
| All four, with each worker pinned to a core | 2.10, 1.81, 1.91, 1.77, 2.08, 1.76 | 11.3 |

Only the futex gains. A worker must give up its place in Go's scheduler as it sleeps, or it could keep that from other goroutines for 10 ms. That takes two functions that are internal to Go's runtime, and Linux.

## In a replica (e7cbac5ba)

Three voters with 1.5 million accounts were offered 60,000 calls a second for 10 s, and then 300,000. The builds took turns, and every answer was right.
Each voter should have had seven cores to itself. **We seem to have pinned all three and the drill to the same eleven,** since together they used that many and fell behind. So these runs speak only of crowded cores.

| The first 5 s of each rate | Channels | Futex |
|---|--:|--:|
| Cores for each voter at 60,000 | 1.83, 1.68, 1.66 | 1.77, 1.69, 1.80 |
| Write p99 at 60,000, ms | 46, 30, 30 | 33, 31, 33 |
| Median wait at 300,000, ms | 735, 452, 260 | 385, 183, 858 |

The runs differ more than the builds do. The host took almost no time from any of them.

## Wrong guesses

- **That ringing earlier would hide the waking.** Within the machine it is only 20 µs earlier. We did not try ringing when a replica receives the batch.
- **That the barriers matter most.** Planning and committing take a quarter of a batch. Workers that stay awake between the phases gained nothing.

## What stands in the way

The futex leaves 0.3 µs a call over workers that never sleep, which is about the time that the lane loses in ringing.
A replica also differs from the benchmark: its other goroutines keep some threads awake, and six prompt workers could keep those from every core for a whole block.
The next step is to run the futex on separate machines, where the lane is the limit, and to compare the p99.

None of this touches a calm replica at 60,000 a second. Its batches of 120 calls [wake nobody, by choice](fewer-workers.md).

# Fewer workers, and none that is waited for

**The problem.** With no sandbox at all, a call took 4.3 µs of processor time on four workers and 2.5 on one. We wanted half of that.
On separate machines, 1,144 of 1,219 hold-ups were in execution, and we suspected that a block waits for whichever worker has lost its core.

**We did not halve it.** In its benchmark, the whole state machine takes a quarter less at 60,000 calls a second with no rewrite, and, by its profiles, about 5% less when saturated.
A block now waits less than half as long for stalled workers.

Unless said otherwise, the figures are from `BenchmarkMachine` on a virtual machine that had other work. Two builds ran at once, on equal sets of cores that they swapped in each round.

## The grain follows the lane's busy share

A batch of 120 calls woke two more workers, to save a third of a millisecond. These are µs of processor time for a call, at 60,000 a second with four workers.

| Calls for each worker that is woken | Steady | In a rewrite |
|---|--:|--:|
| 32, as before | 12.6, 12.3, 12.4 | 18.7, 20.4, 18.8 |
| **128** | 9.2, 9.3, 9.6 | 19.1, 20.2, 19.2 |

A rewrite gains nothing here, since its step already cut each batch into halves too small to share.

A fixed grain of 128 would let the lane get busier than it was. The governor slows the sweep once that share passes 0.65, and stretches batches from 0.5.
So the grain is 128 up to a share of 0.4, and falls to 32 by 0.55. A replica that is short of time behaves as before.

On a separate machine of 32 cores, whose host was taking one to four of them, seven voters at 60,000 a second used 14.4 cores. With a grain of 32 they used about one more, and **the median wait was 0.6 ms shorter.**
In another drill, three voters on crowded cores were over half busy, and took 24.8 µs a command with it, 25.1 without it and 25.1 on one worker.

## A stalled worker

We put a busy loop on each of six cores, beside six workers, and took Go's profile of where the machine's goroutine slept. These are the sums of four runs.

| It slept while waiting for | Before, s | After, s |
|---|--:|--:|
| A draft | 2.83 | 0.35 |
| A worker's seat, before the commit | | 0.55 |
| A part of the commit | 0.39 | 0.41 |
| A part of the plan | 0.03 | 0.05 |

So the suspicion was right. To redo a late worker's calls is easy. But the commit must then change the table while that worker may wake at any time, in the middle of reading it.

**A worker now uses what is shared only while it holds a lock of its own, its *seat*.** It sits to parse a share, to look a record up and to hand in drafts.
It runs the rules on copies of the command and of the records, and its drafts are in its own memory. If a draft is about 130 µs late, the rest of that share is left to its turns.
The commit waits only for seats. A worker that wakes after its block has ended finds no more records, and hands in nothing.

| Thousands of calls a second | Before | After |
|---|--:|--:|
| Crowded cores, steady | 173, 137, 157, 99 | 205, 155, 143, 106 |
| Crowded cores, in a rewrite | 111, 97, 77, 80 | 142, 99, 91, 102 |
| Free cores, steady | 608, 702, 528, 459 | 578, 635, 587, 471 |
| Free cores, in a rewrite | 425, 433, 371, 415 | 386, 442, 405, 432 |

With 30% of the calls on one account, one share is very long. Takeovers then gave 197, 224, 242 and 270 in steady traffic, against 186, 209, 211 and 238 without them.
In a rewrite they gave 151, 156, 174 and 264, against 143, 170, 157 and 246, for up to 6% more processor time.

The locks and the copies take about 1% of a profile.

**Some stalls still hold up a block:** those of a seated worker, of one in the commit, and of one that converts the very partition that a sweep step needs.
Calls that take longer than a whole share are waited for too, since a slow call and a stalled worker look alike. The 0.35 s above are such waits. A rare slow call among quick ones may be run twice.

We did not let a late worker read the table while it changes, and throw its results away. It could follow a freed page, or meet a map in the middle of a write.

## Three smaller costs

Each is a share of one profile, and too small for these machines to show in a rate.

| Change | Before | After |
|---|---|---|
| **The digest hashes a probation's writes.** At level 6 each checkpoint encoded 65,536 varints into a growing buffer | 2.1% of a saturated replica, in stops of 3 to 4 ms | It copies and hashes 512 KB |
| **The commit asks for a record's cell and tail.** It had asked for what the call read, which is a copy unless the record is in one piece | Storing: 10.5% of the machine | 7.9% |
| **The index of pending writes shrinks again.** After one large block, each small one cleared all 32 KB | Clearing: 0.8% of the machine, in a rewrite at 60,000 a second | None seen. Searching is no quicker |

The first showed only in a profile of a real cluster, since the benchmark ran at level 3 unless told otherwise. It now runs at the highest.

## What lost

Seven voters shared a separate quiet machine of 32 cores, with 2.5 million accounts in a rewrite and 480,000 commands a second offered.
A trial build changed its policy every 0.8 s, on all replicas at once. Each figure is a run's median over three to six such spells, in thousands a second. Every answer was right.
The rate rises as the rewrite goes on, so the spells of one policy differ by up to a half.

| Policy | Six runs | Median | µs a command on a replica |
|---|---|--:|--:|
| **16 workers that linger, with takeovers** | 229, 291, 311, 280, 340, 291 | 291 | 11.8 |
| No takeovers | 244, 284, 260, 267, 295, 315 | 276 | 11.7 |
| Six workers | 225, 287, 286, 263, 318, 277 | 282 | 12.1 |
| Four workers | 251, 267, 283, 259, 283, 310 | 275 | 11.7 |
| No lingering | 240, 239, 241, 283, 285, 251 | 246 | 12.0 |
| No lingering, and eight workers | 238, 247, 253, 229, 288, 298 | 250 | 12.5 |
| No lingering, and five workers in the commit | 251, 282, 276, 253, 260, 239 | 257 | 11.6 |
| No lingering, and shares of 32 calls | 233, 257, 296, 266, 294, 280 | 273 | 11.2 |

Each was a constant, so they have no commit. In the benchmark, shares of 32 calls by themselves took between 2% more and 5% less in 14 pairs, and 1% less on average. They would make a takeover wait longer, so shares stay at 12.
Fetching only six lines of each draft for the feed, and not all eleven, changed nothing in a profile.

## Wrong guesses

- **That lingering wastes a saturated cluster's time.** It is 3.6% of a profile, but sleeping and waking cost as much, and leave cores idle.
- **That 16 workers on a share of four cores cost more than four.** A command took the same time.
- **That keeping a key's work on one core would save a microsecond.** One worker has all of that benefit. In one profile each, it took 1.0 µs to store a call and encode its feed, where four took 1.2. So we did not build it.

## Where the limit is

In a saturated replica, the host's part of the machine is about 30% of all processor time: 10 to commit, 5 to parse and prefetch, 4 to read and write for the rules, 4 to keep receipts and link them, 4 to linger and 3 to accept.
No function in it reaches 2%, and all hashing together is under 3%, so a cheaper hash or receipt was not worth a change of format.
The largest common cause is waiting for memory, for the five or so pages that each call touches at random.

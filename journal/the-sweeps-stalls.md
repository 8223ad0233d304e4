# The stalls in a sweep

**The problem.** In `rewrite-5m.json` the worst window was [the sweep's last](the-gains-together.md). We suspected something at a sweep's end: a snapshot that had waited, closing instances, or compiling the whole module.

A trial build logged each process's waits, longest jobs, collections and page faults for every 100 ms. **Nothing happened at the end.** In the least disturbed run, the 45 worst slices mostly had one of these:

| Cause | Batches waited | In a control too? |
|---|--:|---|
| A voter began a snapshot during the sweep | 15 to 32 ms, at that voter | No |
| A voter collected its garbage, in 45 to 125 ms of processor time | 6 to 16 ms | Yes, but compiling brings several on at once |
| The disk, which all voters share, took 15 to 33 ms to sync | | Yes |

The sweep's five cores also raise every slice by about 4 ms. We did not find why the last window had been the worst three times.

## Backing pages locked the memory map

A snapshot holds old pages, so the sweep and the calls then need fresh ones. The pool has those backed ahead of need, which in a virtual machine takes 5 to 10 ms for each huge page.
**We guessed that the backers were outrun.** A count showed that they never were.

They used `MADV_POPULATE_WRITE`, which holds the process's memory map for reading. Go's heap grows by `mmap`, which needs it for writing. So whoever allocated stood still.
A backer now adds zero to one word of each page. Since Linux 6.4 such a fault locks only its own mapping.

| A bare program allocates 128 KB each millisecond, while 600 MB are backed; two runs | Allocations over 1 ms | The longest, ms |
|---|--:|--:|
| `MADV_POPULATE_WRITE` | 30, 24 | 49, 46 |
| **Touching** | 0, 0 | 0.8, 0.1 |

A third pair met memory that the host had backed already, and had 6 ms against 0.06.

| This change alone: one voter on four cores of a busy machine rewrites 2 million records at 40,000 commands a second | p99, ms | Slowest, ms |
|---|--:|--:|
| Before | 15.0, 15.1, 16.1 | 43, 46, 121 |
| After | 14.3, 11.6, 12.8 | 32, 22, 36 |

**The cost.** A goroutine in a page fault keeps its Go processor, and a collection must wait for it. So there is now one backer for every four cores.
That alone slowed the loading of a snapshot, which does outrun them. Once they are overtaken, there may be four, but one fewer than the cores.

| Seconds to load a table of 762 MB into memory that the host has yet to back | One core | Two | Four |
|---|--:|--:|--:|
| `MADV_POPULATE_WRITE` | 1.9 to 2.6 | 1.1 to 1.4 | 0.73 to 0.80 |
| Touching, with one backer | | | 0.89 to 1.12 |
| **Touching, with more once overtaken** | 1.8 to 2.5 | 1.0 to 1.2 | 0.70 to 0.74 |

We told those loads from the rest by their processor time. The rest took the same either way: 0.3 to 0.4 s on one core, and 0.12 to 0.21 on four.
On one core, the longest of 4,000 paced rounds of inserts into such memory took 6.7 ms, once. Before, it took 8.6 and 20.

## Undo logs were the largest part of the garbage

Each batch's undo log is kept a while for rehearsals, and then reused from one pool. Batches differ in size, so a log kept growing by a quarter at a time, or was copied to shrink it. That was 36% of all that a voter allocated in a run with 100,000 to 150,000 commands a second, loading included.
It took 2.7% of the processor time, all on the one goroutine that accepts calls. There is now a pool for each power of two.

| `BenchmarkSharedLogs`, for a log of 200 records on average | µs | Bytes allocated |
|---|--:|--:|
| Before | 22.0 | 134,000 |
| After | 6.6 | 300 |

## Together

One pair of runs of `rewrite-5m.json`, cut to 38 s, had an idle machine of 32 cores. The first lacked both changes, and [the rules for surges and shares](surges-and-shares.md). Every answer was checked. There was no control.

| | Windows, ms | In the worst slices: the median voter's longest sync, and any voter's longest turn of executing, ms | Price change, rewrite, s |
|---|--:|--:|--:|
| Before | 32, 112, 254, 203, 169, 182, 135, 87 | 30 to 166, 6 to 23 | 1.06, 17.8 |
| After | 30, 30, 30, 48, 85, 91, 88, 34 | 32 to 59, 4 to 7 | 0.83, 16.1 |

**That shows neither a gain nor the aim of 1.2 times the control.** All voters' syncs stalled together in both runs, and far longer in the first, where it began before any upgrade.
Runs of an hour before, on another such machine, had syncs of about 10 ms. We did not find out whether its disk or a change of ours is the cause.

## Not built

- **Putting off snapshots until the sweep ends** would hide the first cause, and lengthen a restart.
- **Dropping the interpreter's code,** 57 MB for each module. Collections took 45 ms with one module and 60 with three, so most of their time is elsewhere.

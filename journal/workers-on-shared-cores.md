# Workers on shared cores

**The problem.** Seven saturated replicas on one machine answered [1.41 times](the-gains-together.md) as much as release 1.2.0, and we wanted 1.75. They fill every core, so only processor time counts.

A profile at 330,000 commands a second was flat. Drafting took 34% of the machine, the drill 16%, committing 10%, snapshots 7%, converting 4%, and clearing fresh pages 3%.
Workers that spun as they waited took 3.5%. We had expected a fifth, which is their share when a state machine has its cores to itself.
So each replica spent about 11 µs on a command, where one worker by itself takes 4, and the hardware would allow 0.9.

## Waiting

These are thousands of answers a second, with 2 million accounts in a rewrite and 400,000 offered, on an idle machine of 32 cores. The builds took turns. A star marks a run beside which the host kept our cores waiting.

| Each by itself | Runs |
|---|--:|
| Before | 162\*, 250\*, 262 |
| **A waiting worker yields its core** | 256\*, 249\*, 273 |
| No worker waits for the next phase | 274, 273, 277 |
| Four workers, not 16 | 239\*, 231\*, 246 |
| A profile-guided build | 277, 272, 274 |

Only the last round is quiet throughout, so yielding's 4% rests on one pair. Not waiting at all gains as much here, but [costs 8% or more](drafts.md) on a replica's own cores, where a yield returns at once.
The state machine may make no system call, so `node` passes the function in. Fewer workers leave cores idle, since a replica cannot take up what another leaves.

## Blocks that fit the cache

A draft and its records take about 1.6 KB, so 1,024 for each worker overflow its megabyte of cache. We ran two builds of `BenchmarkMachine` at once on one core, which makes the host's noise the same for both, in four pairs.

| Commands for each worker | Processor time of a call, on one worker |
|---|--:|
| **256,** against 1,024 | 3 to 4% less |
| 64, against 256 | The same |

On 16 workers of a busy machine, four runs of each differed too much to show anything.

## What lost

- **Fetching a record while the calls before it run** (2889eb2e), in place of fetching a dozen together. It took up to 4% more. We had guessed that a call mostly waits for memory, but 5,000 accounts, which fit the cache, cost as much as 800,000.
- **Leaving processors to the rest of the replica.** We guessed that 16 waiting workers kept the front door from Go's 16 processors. One voter on 16 cores, with 6 million accounts in a rewrite and 2,500 clients, was offered 600,000 and then 900,000 a second:

  | | p99 at 600,000, ms | Thousands answered of 900,000 |
  |---|--:|--:|
  | As it is | 696, 92, 94 | 487, 741, 846 |
  | 12 workers | 123, 109, 99 | 778, 631, 772 |
  | 22 processors | 113, 290, 118 | 784, 806, 791 |

  The host kept the first row's first two runs waiting for 11 and 8 s. Neither change beats its quiet run. Each was one constant, so they have no commit.

## A profile-guided build

By itself it saved 5 to 8% of a steady call, and 0 to 3% in a rewrite, in the same four pairs. But such a build shares nothing with Go's cache of ordinary ones, and takes 3.5 processor-minutes.
On two cores that would add nearly two minutes to the first demonstration, and again to the tests. We have not adopted it.

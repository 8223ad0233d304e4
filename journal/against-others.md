# Against PostgreSQL and etcd

**The question.** Is Rulebook worth having, beside a stored function in a replicated database? We aimed at three times the rate of
batched PostgreSQL, and a rewrite five times as fast at a lower p99. **We met only the lower p99.**

[The fifth round](#the-fifth-round) has the latest figures. [compare/](../internal/proof/compare/README.md) gives the method, the tuning, and how the clients and the work differ. We ran PostgreSQL 15 and etcd 3.7.4 on two
quiet machines of 32 cores. The *new* figures are of one run, with Rulebook at **9a812c0** (`--systems rulebook,postgres --styles few,many,batched,gateway`).
The *older* are from the other machine, with f80f9cd, and of one to three runs. The money added up in every trial.

| Highest rate with a p99 within 250 ms | New | p99 | Next rate tried, which failed | A lower rate, and its p99 | Older |
|---|--:|--:|--:|--:|--:|
| Rulebook, 24 connections | 240,000 | 241 ms | 285,400 | 120,000: 33 ms | 169,700 |
| Rulebook, 1,000 connections | 142,700 | 60 ms | 169,700 | 120,000: 40 ms | 120,000 |
| PostgreSQL, batched at each site | 169,700 | 235 ms | 201,800 | 120,000: 174 ms | 84,900, twice |
| PostgreSQL, batched by a gateway | 240,000 | 89 ms | 285,400 | | 285,400, twice |
| PostgreSQL, unbatched | not run | | | | 2,100 |
| etcd, unbatched | not run | | | | 2,100 |
| etcd, batched by a gateway | not run | | | | 30,000 |

| Rewriting a million records at 30,000/s | New: time, and p99 | Older |
|---|--:|--:|
| Rulebook, 24 connections | 5.7 s, 33 ms | 10.2 s, 38 ms |
| Rulebook, 1,000 connections | 5.6 s, 32 ms | 10.4 s, 46 ms |
| PostgreSQL, batched at each site, one worker | 3.9 s, 192 ms | 4.3 s, 216 ms |
| The same, four workers | 2.4 s, 1,659 ms | 3.7 s, 2,564 ms, and 850 dropped |
| PostgreSQL, gateway, one worker | 4.2 s, 88 ms | 4.0 s, 80 ms |
| The same, four workers | 2.2 s, 737 ms | 2.3 s, 563 to 987 ms |

An independent check repeated the search for the highest rate at 6f13989, on 32 cores, in one run. Rulebook sustained 285,400 a second on 24 connections
and 142,700 on 1,000. PostgreSQL sustained 240,000 batched at each site, and 339,400 behind the gateway. The README at first left out PostgreSQL's better runs,
and the p99 at the top rate, both of which favour PostgreSQL.

**What it shows.** PostgreSQL's rate doubled in one row with no change of ours, so the two columns prove no gain for Rulebook.

- With clients at their own sites, Rulebook sustains 1.4 times batched PostgreSQL's rate on as many connections, and less than it on 1,000. At 120,000/s its p99 is 33 ms against 174.
  A row stays locked for the commit's round trip, so three sites' batches queue for the busy accounts. Unbatched, the busiest account
  caps PostgreSQL and etcd alike, at under 3,000/s.
- **Behind a gateway that shards the accounts, PostgreSQL matches Rulebook's rate at a lower p99,** and had 1.7 times it before. It runs a far simpler command, once and not
  seven times, and our gateway costs nothing.
- **PostgreSQL rewrites 1.4 times as fast,** at over twice the p99. Rulebook's time includes staging and compiling, and its sweep is paced.
  We did not try pacing PostgreSQL's rewrite, which should lower its p99.

**Our wrong guesses.** The spike's PostgreSQL did 107,000/s and took 16 s to rewrite (spikes/peers at 7852344, on 8 cores), and we set our aims by that.
Its batch ran a statement for each command, and its rewrite waited for busy rows while it held others. Skipping those rows took a trial
of 200,000 accounts from 5.9 s to 0.8 s, though with a second worker and a gateway too, on a busy machine.

At first one PostgreSQL cluster served every trial, which was unfair. After the other styles and an overload, the gateway sustained only 201,800/s,
its one-worker rewrite had a p99 of 369 ms, and rewrites under batches from the sites dropped thousands of commands. We did not find why.
Each figure now starts a new cluster. The tables leave those runs out. The older figures keep the first run batched at each site and etcd's gateway,
which followed only the unbatched trials.

## The second round

We then aimed to beat PostgreSQL behind its gateway on rate, p99 and time to rewrite at once. **We drew on rate, and still rewrite more slowly.**
These figures are from one quiet machine of 32 cores, at commit a05b455, with `--refine 3 --rewrite 15s`. We ran PostgreSQL's search twice, and everything else once.

| p99 at each rate, ms | 240,000/s | 261,700 | 285,400 | 311,200 | 339,400 |
|---|--:|--:|--:|--:|--:|
| Rulebook, 24 connections | **39** | | | | |
| Rulebook, 1,000 connections | 149 | | **203** | 315 | 1,151 |
| PostgreSQL, gateway, first search | **227** | 959 | 872 | | 2,163 |
| PostgreSQL, gateway, second search | 109 | | **250** | 319 | 590 |

The highest rate that each sustained is in bold. The search on 24 connections [ended with an error](changed-tests.md#in-compare-unanswered-commands-fail-a-trial-and-not-the-whole-search)
at its second trial, of 480,000 a second, and we did not repeat it. So we do not know that limit.

| Rewriting a million records at 30,000/s | Time | p99 |
|---|--:|--:|
| Rulebook, 24 connections | 4.4 s | 36 ms |
| Rulebook, 1,000 connections | 5.0 s | 37 ms |
| PostgreSQL, gateway, one worker | 4.0 s | 77 ms |
| The same, four workers | 2.3 s | 594 ms |

On 1,000 connections Rulebook sustains twice what it did, though not on the same machine. [The front door](front-door.md) and [execution](using-every-core.md) both changed.
At 240,000 a second its p99 on 24 connections fell from 241 ms to 39. Its rewrite includes about a second of staging and compiling, and a sweep that gathers speed slowly to protect the p99.

## The third round

Single runs had differed by more than the two systems did, so this time they took turns, three times each, on a quiet machine of 32 cores. In place of a search, both were given the same two rates (`--rates 285400,339400`).
PostgreSQL's setup did not change. **Rulebook has the lower p99 at 285,400 a second and during a rewrite. The highest rates are level, and PostgreSQL can still rewrite faster.**

| p99 of each run, ms (commit 6eb64e5) | 285,400/s | 339,400/s |
|---|--:|--:|
| Rulebook, 24 connections | 163, 63, 47 | 2,982, 463, 199 |
| PostgreSQL, gateway | 520, 224, 156 | 2,097, 364, 401 |

So Rulebook sustained the lower rate three times and the higher once. PostgreSQL sustained the lower twice and the higher never, but its median p99 there is the better one.
The first run of each was the worst, and the host kept Rulebook's processors waiting most in that one. We did not repeat this on 1,000 connections.

| Rewriting a million records at 30,000/s (commit 29cb3ff, another such machine) | Time, s | p99, ms |
|---|--:|--:|
| Rulebook, 24 connections | 4.6, 5.1, 4.6 | 33, 33, 36 |
| Rulebook, 1,000 connections | 4.3, 5.0, 4.4 | 34, 37, 35 |
| PostgreSQL, gateway, one worker | 6.2, 4.5, 5.2 | 336, 75, 72 |
| The same, four workers | 4.7, 2.3, 2.4 | 2,376, 741, 608 |

Against one worker the times overlap. Rulebook's have not changed since the last round, and PostgreSQL's were slower here, so that is no gain of ours.

We looked for a gain and took none. A profile of one replica under this traffic is flat: the sandbox takes a sixth and the front door an eighth.
Rulebook runs every command seven times, and used 2.6 times PostgreSQL's processor time over these trials, including its setup and checks. The sweep could start faster, but its slow start protects the p99 of a full-size rewrite,
which matters more than a second here.

## The fourth round

The goal was twice PostgreSQL's rate, on 1,000 connections. **We are level.** Each had one run, in turn, on a quiet machine of 32 cores, with `--measures rate --rates 285400,400000`. Rulebook's build also logged some figures ten times a second.

| p99, ms | 285,400/s | 400,000/s |
|---|--:|--:|
| Rulebook, 1,000 connections | 194 | 2,916 |
| PostgreSQL, gateway | 286 | It missed 247,000 commands |

So only Rulebook sustained the lower rate, but PostgreSQL has done so before. We did not time the rewrite.

## The fifth round

For release 1.3.0, at commit c1e8269a, PostgreSQL 15.18 and Rulebook took turns, three times each, on a virtual machine of 32 cores (AMD EPYC) that ran nothing else. We ran `sync` after the build and after each run.
**Rulebook has the lower p99 at 240,000 a second and during a rewrite. The highest rates are still about level, and PostgreSQL with four workers still rewrites faster.**

    go build -C internal/proof/compare -o compare.bin . && cd internal/proof/compare
    ./compare.bin --systems postgres --styles gateway --rates 240000,340000 --rewrite 15s
    ./compare.bin --systems rulebook --styles many --rates 240000,340000 --rewrite 15s

| Each run, in ms | 240,000/s: p99 | p50 | 340,000/s: p99 | p50 |
|---|--:|--:|--:|--:|
| Rulebook, 1,000 connections | 81, 79, 81 | 42, 41, 42 | 519, 412, 234 | 292, 234, 91 |
| PostgreSQL, gateway | 233, 96, 97 | 46, 43, 43 | 2,015, 559, 401 | 918, 78, 71 |

Both sustained the lower rate three times. Rulebook sustained the higher once and PostgreSQL never, but their p99s there overlap, and PostgreSQL had the lower p50 in two runs.
PostgreSQL missed 8,025 commands in its first run at the higher rate. Nothing else was missed, and the money added up in every trial.

| Rewriting a million records at 30,000/s | Time, s | p99, ms |
|---|--:|--:|
| Rulebook, 1,000 connections | 4.2, 4.4, 4.2 | 28, 29, 28 |
| PostgreSQL, gateway, one worker | 4.4, 4.5, 4.5 | 81, 74, 82 |
| The same, four workers | 2.6, 2.4, 2.3 | 836, 737, 698 |

| Each whole run, with its setup and checks | Processor-seconds used | Withheld by the host |
|---|--:|--:|
| Rulebook | 1,584, 1,420 and 1,384 | 8.5, 8.5, 4.7 |
| PostgreSQL | 538, 498 and 488 | 3.8, 1.0, 1.0 |

So Rulebook used 2.9 times the processor time. Twice PostgreSQL's rate remains out of reach when seven replicas share one machine.

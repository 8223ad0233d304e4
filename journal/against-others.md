# Against PostgreSQL and etcd

**The question.** Is Rulebook worth having, beside a stored function in a replicated database? We aimed at three times the rate of
batched PostgreSQL, and a rewrite five times as fast at a lower p99. **We met only the lower p99.**

[compare/](../compare/README.md) gives the method, the tuning, and how the clients and the work differ. These figures are from one
quiet machine of 32 cores, with PostgreSQL 15, etcd 3.7.4, and Rulebook at **f80f9cd**, which executes on append and on several cores.
The money added up in every trial. Most rows have fewer than three runs.

| Highest rate with a p99 within 250 ms | Runs | Commands/s | p99 | Next rate tried, which failed | A lower rate, and its p99 |
|---|--:|--:|--:|--:|--:|
| Rulebook, 24 connections | 1 | 169,700 | 191 ms | 201,800 | 120,000: 41 ms |
| Rulebook, 1,000 connections | 1 | 120,000 | 160 ms | 169,700 | 60,000: 39 ms |
| PostgreSQL, unbatched | 1 | 2,100 | 54 ms | 2,500 | 1,500: 42 ms |
| PostgreSQL, batched at each site | 2 | 84,900, both | 230, 236 ms | 100,900 | 60,000: 135, 136 ms |
| PostgreSQL, batched by a gateway | 2 | 285,400, both | 229, 242 ms | 339,400 | 240,000: 91, 98 ms |
| etcd, unbatched | 1 | 2,100 | 144 ms | 3,000 | 1,500: 45 ms |
| etcd, batched by a gateway | 1 | 30,000 | 72 ms | 42,400 | |

| Rewriting a million records at 30,000/s | Runs | Time | p99 meanwhile |
|---|--:|--:|--:|
| Rulebook, 24 connections | 3 | median and worst 10.2 s | median 38 ms, worst 39 |
| Rulebook, 1,000 connections | 1 | 10.4 s | 46 ms |
| PostgreSQL, batched at each site, one worker | 1 | 4.3 s | 216 ms |
| The same, four workers | 1 | 3.7 s | 2,564 ms, and 850 dropped |
| PostgreSQL, gateway, one worker | 2 | 3.9, 4.1 s | 79, 80 ms |
| The same, four workers | 2 | 2.4, 2.2 s | 987, 563 ms |

**What it shows.**

- With clients at their own sites, Rulebook sustains twice the rate of batched PostgreSQL, and at 60,000/s its p99 is 39 ms against 135.
  A row stays locked for the commit's round trip, so three sites' batches queue for the busy accounts. Unbatched, the busiest account
  caps PostgreSQL and etcd alike, at under 3,000/s.
- **Behind a gateway that shards the accounts, PostgreSQL sustains 1.7 times Rulebook's rate.** It runs a far simpler command, once and not
  seven times, and our gateway costs nothing. At the edge, Rulebook's seven replicas and the drill share the same 32 cores.
- **PostgreSQL rewrites 2.5 times as fast,** at twice the p99 or more. Rulebook's time includes staging and compiling, and its sweep is paced.
  We did not try pacing PostgreSQL's rewrite, which should lower its p99.

**Our wrong guesses.** The spike's PostgreSQL did 107,000/s and took 16 s to rewrite (spikes/peers at 7852344, on 8 cores), and we set our aims by that.
Its batch ran a statement for each command, and its rewrite waited for busy rows while it held others. Skipping those rows took a trial
of 200,000 accounts from 5.9 s to 0.8 s, though with a second worker and a gateway too, on a busy machine.

At first one PostgreSQL cluster served every trial, which was unfair. After the other styles and an overload, the gateway sustained only 201,800/s,
its one-worker rewrite had a p99 of 369 ms, and rewrites under batches from the sites dropped thousands of commands. We did not find why.
Each figure now starts a new cluster. The tables leave those runs out. They keep the first run batched at each site and etcd's gateway,
which followed only the unbatched trials.

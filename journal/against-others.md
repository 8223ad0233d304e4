# Against PostgreSQL and etcd

**The question.** Is Rulebook worth having, beside a stored function in a replicated database? We aimed at three times the rate of
batched PostgreSQL, and a rewrite five times as fast at a lower p99. **We met only the lower p99.**

[The fifth round](#the-fifth-round) has the latest figures from one machine, and [the sixth](#the-sixth-round-on-separate-machines) those from separate ones. [compare/](../internal/proof/compare/README.md) gives the method, the tuning, and how the clients and the work differ. We ran PostgreSQL 15 and etcd 3.7.4 on two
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

Against one worker the times overlap. Rulebook's have not changed since the last comparison, and PostgreSQL's were slower here, so that is no gain of ours.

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

## The sixth round: on separate machines

**The question.** On one machine, seven replicas that each run every command share 32 cores, while PostgreSQL's standbys do little, and its primary can take most of them.
Does Rulebook sustain twice PostgreSQL's rate, at a lower p99, when each member has 8 cores of its own? And how much processor time does each use there?
Only separate machines can say. The smallest cluster that does has eleven: seven members, a load at each site, and the drill's checker.

### First, a faster PostgreSQL

With only 8 cores, the primary's cost for each command matters more, and so do the bytes of log that it sends to six standbys. So we tuned both again.
One connection applied a million commands in batches of 400, half of them to busy accounts, with no standbys and its disk in memory. The machine was busy, and the six ways took turns.

| A batch | µs a command, each run | Bytes of log a command |
|---|--:|--:|
| As before: lock and read the rows, then update them | 16.0, 18.2, 19.9 | 170 |
| Read without locks, which only a gateway may do | 13.9, 18.7, 19.3 | 121 |
| Update first, and put right the few accounts that were short | 11.1, 13.5, 14.0 | 124 |
| As before, but prune a page only when it is full | 14.5, 17.2, 21.2 | 122 |
| Read without locks, and prune so | 11.6, 16.3, 18.0 | 73 |
| **Update first, and prune so** | **10.9, 11.9, 13.1** | **76** |

All six moved the same money, and in the last two runs we compared a hash of their answers, which was the same. The table's low `fillfactor` had made PostgreSQL prune a page after every update, so it is now raised once the rows are in.
**The earlier rounds therefore understate PostgreSQL:** its primary spent about half as much again on each command as it needed to.

A gateway's batch may now hold 8,192 commands, up from 2,048. The generator has a goroutine for each site, since one fell behind at 800,000 a second against a ledger that did nothing.
A rewrite may now be *paced*: it waits for the standbys after every 2,000 rows.

### The answer

**No. The highest rates are level, and Rulebook uses 3.3 times the processor time.** Its p99 is about half of PostgreSQL's up to 240,000 a second and during a rewrite, and no better in the median run above that.

PostgreSQL 15.20 and Rulebook, at commit a4c1f3ad, took turns on the same seven virtual machines (AMD EPYC, 8 cores, 32 GiB), with round trips of 10, 20 and 30 ms. PostgreSQL went first in each run.
It had huge pages, and 2.5 to 5 GB of log files that we made beforehand. Rulebook had its defaults and an unguided build. The network is a tunnel that uses the machines' own cores, and their hosts took a varying share of those.
Rulebook's rates came by 24 connections, as PostgreSQL's did, since 1,000 had overflowed the tunnel at 300,000 a second that morning. The machines were ours for 15 minutes, so not every run has every rate.

*Cores* are those of the seven members' processes together, and of the busiest. *Machines* adds the tunnel and all else on the seven. *Stolen* is from all seven, and from the worst.
Rulebook's waits and floor are those of the worse of two 5 s windows, and PostgreSQL's cover all 10 s. PostgreSQL's floor comes from a separate probe that goes the same way as often.

| Rate | System | Run | p50, ms | p99, ms | Floor, ms | Cores | Machines | Stolen | Note |
|--:|---|--:|--:|--:|--:|--:|--:|--:|---|
| 120,000 | PostgreSQL | 1 | 51 | 98 | 56 | 4.7, 2.6 | 8.2 | 3.7, 2.1 | 1.6 stolen from the primary |
| | | 2 | 58 | 158 | 51 | 4.4, 2.4 | 7.2 | 2.3, 2.2 | 2.2 from the primary |
| | | 3 | 36 | 56 | 60 | 5.1, 2.7 | 9.3 | 0.1, 0.0 | |
| | Rulebook | 1 | 22 | 39 | 30 | 14.2, 2.4 | 21.0 | 1.7, 1.3 | 1.3 from the leader |
| | | 2 | 24 | 58 | 56 | 14.7, 2.2 | 21.0 | 3.7, 1.9 | 3.1 from a machine of the load |
| | | 3 | 19 | 32 | 26 | 14.3, 2.4 | 20.4 | 0.2, 0.1 | |
| 180,000 | PostgreSQL | 2 | 45 | 86 | 32 | 6.1, 3.2 | 9.4 | 0.6, 0.5 | |
| 240,000 | PostgreSQL | 1 | 140 | 346 | 72 | 6.6, 3.7 | 9.1 | 3.0, 2.5 | 2.5 from the primary |
| | | 2 | 50 | 87 | 57 | 7.0, 3.7 | 10.2 | 0.4, 0.3 | |
| | | 3 | 45 | 75 | 32 | 6.9, 3.7 | 10.2 | 0.0, 0.0 | |
| | Rulebook | 1 | 33 | 66 | 40 | 21.0, 3.6 | 26.4 | 2.2, 2.0 | 2.0 from the leader |
| | | 2 | 26 | 52 | 62 | 22.4, 3.7 | 27.5 | 5.8, 3.8 | 2.6 from a machine of the load |
| | | 3 | 20 | 37 | 27 | 21.0, 3.3 | 26.8 | 0.2, 0.1 | |
| | | 4 | 27 | 50 | 30 | 22.1, 3.7 | 28.1 | 2.8, 1.9 | |
| 340,000 | PostgreSQL | 1 | 204 | 456 | 70 | 8.6, 4.8 | 11.3 | 2.9, 1.8 | 1.8 from the primary |
| | | 2 | 68 | 118 | 48 | 8.7, 4.6 | 11.9 | 0.3, 0.2 | |
| | | 3 | 58 | 105 | 33 | 8.3, 4.6 | 11.6 | 0.1, 0.0 | |
| | Rulebook | 1 | 45 | 188 | 38 | 28.7, 4.5 | 33.9 | 1.6, 1.4 | The lead moved off the slow host |
| | | 2 | 31 | 123 | 53 | 29.9, 4.7 | 35.0 | 2.4, 1.4 | 2.2 from a machine of the load |
| | | 3 | 25 | 71 | 47 | 26.6, 4.1 | 32.1 | 0.1, 0.1 | 1.7 from a machine of the load |
| 480,000 | PostgreSQL | 1 | 408 | 2,499 | | 10.7, 5.8 | 12.2 | 1.2, 1.2 | 1.2 from the primary. It missed 38,511 commands |
| | | 3 | 106 | **213** | 39 | 10.7, 6.0 | 14.0 | 0.0, 0.0 | |
| | | 4 | 91 | **212** | 37 | 10.7, 5.9 | 14.6 | 0.7, 0.5 | |
| | Rulebook | 1 | 204 | 805 | 32 | 36.3, 5.6 | 41.6 | 1.7, 1.4 | |
| | | 2 | 335 | 1,057 | 52 | 35.9, 5.5 | 40.8 | 2.2, 1.4 | |
| | | 3 | 53 | **191** | 60 | 35.3, 5.4 | 40.5 | 0.4, 0.3 | 3.2 from a machine of the load |
| | | 4 | 83 | **212** | 36 | 37.9, 5.7 | 43.3 | 1.3, 0.8 | |
| 570,000 | PostgreSQL | 4 | 282 | 2,294 | 45 | 11.4, 6.4 | 15.1 | 1.0, 0.5 | It missed 19,163 |
| | Rulebook | 4 | 936 | 2,060 | 29 | 37.5, 5.9 | 41.4 | 0.9, 0.5 | It answered about 505,000 a second |

So PostgreSQL sustained 480,000 a second in two runs of three, and Rulebook in two of four. Rulebook sustained 340,000 in all three, and PostgreSQL in two. Neither sustained 570,000.
PostgreSQL's money added up in every trial. Rulebook passed all the drill's checks, and refused nothing.

| Rewriting a million records at 30,000/s | Runs | Time, s | p50, ms | p99, ms | Floor, ms | Cores | Stolen, from all seven |
|---|---|--:|--:|--:|--:|--:|--:|
| Rulebook, 1,000 connections | 1, 2, 3 | 7.3, 8.3, 7.1 | 18, 21, 18 | **35, 42, 35** | 25, 29, 25 | 14.3, 14.2, 14.1 | 1.1, 3.1, 0.4 |
| PostgreSQL, paced | 1, 3, 4 | 32.8, 13.9, 13.2 | 89, 39, 37 | 210, 75, 59 | 64, 36, 30 | 3.4, 5.0, 4.8 | 5.7, 0.9, 0.7 |
| PostgreSQL, one worker | 1, 3, 4 | 12.9, 6.8, 6.2 | 2,654, 643, 401 | Missed 78,061, then 2,093 and 1,114 | 123, 90, 65 | 4.6, 5.8, 6.1 | 5.7, 0.3, 1.3 |
| PostgreSQL, four workers | 1, 3, 4 | 9.9, 6.0, 5.7 | 7,193, 2,048, 1,929 | Missed 132,210, 26,892 and 33,067 | 95, 66, 66 | 4.8, 5.9, 6.1 | 4.0, 0.3, 0.6 |

Rulebook's p50 and floor there are those of the worse window that the rewrite overlaps.

**What it shows.**

- **Both end at about half a million a second, with about 7 of a machine's 8 cores busy.** At 480,000 the primary spends 12 µs on a command, and Rulebook's busiest replica spends 11 to 12. To double PostgreSQL's rate, a replica must halve that.
  A standby spends under 2 µs, while every replica runs every command. That is the whole difference in processor time: 75 µs a command in all, against 22.
- **PostgreSQL's first run says more about its host than about it.** Up to 3.2 cores were stolen from the primary, which cannot move as Rulebook's lead did. Run 3 was the quietest for both.
  Its p99s were 32, 37, 71 and 191 ms for Rulebook, against 56, 75, 105 and 213.
- **The network probably limits PostgreSQL's unpaced rewrites.** Its primary sent 410 to 460 MB a second, whether with one worker or four, and commits queue behind that log. A faster network would do better by it, as one machine did.
  Rulebook's busiest replica sent 11 MB a second, since each rewrites its own records. At 480,000 commands a second they sent 200 and 50.
- **Pacing is PostgreSQL's best way to rewrite here,** and takes nearly twice Rulebook's time, at twice its p99.

**Our wrong guess.** We expected cores of their own to favour Rulebook, whose seven replicas had shared 32. They took it from about 340,000 to 480,000 a second, but the tuned PostgreSQL gained as much.

**Not tried:** 1,000 connections at these rates, a guided build, a later PostgreSQL, and feeding site C's standbys from other standbys, which would spare the primary a third of its traffic.

# Earlier figures

[docs/performance.md](../docs/performance.md) has the current figures. These are of commit a6b95cd and before, and some have not been measured since. They stand beside [the targets](../docs/targets.md). **Bold marks a miss.** Every answer and every final account matched the independent model, unless we say otherwise.

## Full size

Seven virtual machines of 8 cores and 32 GiB, at three sites, hold 30 million accounts. Their hosts are shared and take up to half of a machine's time,
so runs differ a lot. **Each row is one run,** of a6b95cd unless it says otherwise. [The journal](four-times-the-peak.md) has the other runs, and those that were lost.
[The drill](../docs/drill.md#on-other-machines) runs on three more machines:

    drill check workloads/rewrite-30m.json --credentials operator/ --site B --shares 3 --listen :7100 --json
    drill load  workloads/rewrite-30m.json --credentials caller/ --site A --shares 3 --share 0 --checker HOST:7100    # and likewise at B and C

| In a rewrite | Worst window | Slowest command | Refused | Rewrite | Price change | Memory |
|---|--:|--:|--:|--:|--:|--:|
| *Target* | *50 ms* | *250 ms* | *0* | *60 s at 60,000/s* | *1 s* | *18 GiB* |
| 60,000/s | **84 ms** | 221 ms | 0 | **117 s** | 0.7 s | 14.1 GiB |
| 60,000/s, on other machines | **64 ms** | 213 ms | 0 | 56 s | 0.7 s | 13.8 GiB |
| 60,000/s with no upgrade, on the first row's machines | 43 ms | 189 ms | 0 | | | |
| 120,000/s | **157 ms** | **449 ms** | 0 | 46 s | 0.7 s | 14.2 GiB |
| 120,000/s on cold keys | **110 ms** | **288 ms** | 0 | 95 s | 1.0 s | |
| 60,000/s over HTTP, with a key on every write | 39 ms | **2.2 s** | 0 | 46 s | | 15.3 GiB |
| 60,000/s over Diameter, which is allowed 10 ms more | 45 ms | 99 ms | 0 | 52 s | | 15.2 GiB |
| *Target for `peak-30m.json`* | *100 ms* | | *0* | *120 s* | | *20 GiB* |
| 240,000/s on cold keys | 71 ms | 219 ms | 0 | 105 s | | 16.2 GiB |
| The same, where one machine of the load lost 3.5% of its packets | **over 2 s** | | | 111 s | | |

**The headline is missed at both rates.** The control's p99 was 32 ms, and the first row's 48 ms over its whole run. The older 8920103 had 47, 42 and 52 ms at 60,000 a second on other machines,
with rewrites of 100 to 129 s. We did not run the two alternately at that rate, so we cannot rule out that the faster sweep costs some of the difference.

Opening the accounts takes about 60 s. Checking a run takes **114 to 191 s,** where we aim at 120.

## The highest rate

The load rises from 120,000 to 450,000 commands a second on cold keys, in steps of 10 s, during a rewrite. Old and new ran alternately, on two sets of machines.

| Answers a second in the best 5 s | 6f13989 | Now |
|---|--:|--:|
| One set of machines | 187,000, and later 213,000 | 448,000, which was all that was offered |
| Another | 186,000 | 442,000 (8f18268) |
| `saturate-5m.json --rate-scale 1.25` on one machine of 32 cores, from 10 to 20 s | 79,000, 117,000, 116,000 | 196,000, 197,000, 213,000 (67e8d1e) |

In the first row the p99 stayed within 59 ms up to 360,000 a second. At 450,000 it reached 170 ms, and 651 commands met a refusal.
Through Diameter we reached about 240,000 a second on 5 million accounts, and over HTTP 231,000 with five voters. The machines of the load ran out first in both.
[PostgreSQL and etcd](against-others.md) have a page of their own.

## Losing machines

Full size, in mid-rewrite, with the faults dealt by hand.

| | Gap, of 1 s | Worst window while degraded, of 80 ms | Caught up after its return |
|---|--:|--:|--:|
| `site-loss-30m.json`: site A is cut off for 50 s, at 120,000/s | 704 ms | **96 ms** | 24 s, from 6 million behind |
| `failover-30m.json`: site A is cut off for 16 s, at 120,000/s | **1,152 ms** | **114 ms** | 7 s |
| In that run, the leader is killed for 10 s | 310 ms | 51 ms | 71 s, of which 48 to regain its index |
| A follower is frozen for 36 s and two upgrades, at 60,000/s | 257 ms | **91 ms** | 6 s of 30, from 2 million behind |
| A Diameter gateway is killed for 20 s, at 60,000/s | 91 ms | 47 ms | |

These runs gave a new leader more time to hear from a majority, which we have [since taken back](governor.md). Without it, one run on a starved host had a gap of **2.5 s.**
[The governor's page](governor.md#figures) has overloads, stalls and slow disks, with their misses, and [a later page](overload-again.md) has more on overload.

**Everything below is of older code,** before [the state machine used every core](using-every-core.md), and has not been measured again.
At 8920103 a replica with an empty disk caught up in 189 s, of 300 allowed, and the cluster answered 45 s after all seven were killed, of 120.

Real power cuts, which drop what was not synced, hit machines of 4 cores with 5 million accounts, at 30,000 a second. Each came during a migration, and no answer was lost or wrong.

| Longest wait | 15be39e | 38982de | 20da442 |
|---|--:|--:|--:|
| Three machines lose power | 0.79 s | 0.50 s | 0.82 s |
| A site is cut off | 1.24 s | 0.80 s | not run |
| All seven lose power, for a few seconds | 15 s | 21 s | 23 s |
| A machine is destroyed; its replacement serves after | 24 s | not run | not run |

## Against the baseline, and how cost grows

On separate machines, with runs of 45 s at 60,000 a second (8d886c5). First 3 million accounts, old and new alternately, with three seeds:

| | [Baseline](baseline.md) | 8d886c5 |
|---|--:|--:|
| p50, ms | 25.3, 24.7, 24.9 | 15.8, 15.3, 15.2 |
| Worst-window p99, ms | 65, 52, 52 | 42, 42, 78 |
| Slowest command, ms | 106, 94, 413 | 121, 163, 127 |
| Refused | 0, 0, 0 | 0, 0, 2 |
| Rewrite, s | 31, 32, 32 | 13, 11, 11 |

Then one run of each size. These too are from 8d886c5, before [the sweep converted ahead](converting-ahead.md).

| Accounts | Cores | p50 | Worst-window p99 | Rewrite | Memory |
|--:|--:|--:|--:|--:|--:|
| 1 million | 8 | 15 ms | 39 ms | 5 s | 1.4 GiB |
| 3 million | 8 | 15 ms | 42 ms | 11 s | 2.0 GiB |
| 30 million (median of three, 38982de) | 8 | 17 ms | 74 ms | 81 s | 13.3 GiB |
| 3 million | 4 | 19 ms | 74 ms | 26 s | 2.1 GiB |
| 3 million | 2 | 79 ms | 844 ms, with refusals | 41 s | 2.1 GiB |

A command costs the same at any size, about 1.6 cores for 60,000 a second. A longer rewrite just meets more stalls. These machines' network is a tunnel that takes up to
a core of its own, so two cores are too few even for 30,000 a second (651 ms), and four for 120,000 (846 ms).

## One machine

Seven replicas, the clients and the delays share a virtual machine of 32 AMD EPYC cores, with 5 million accounts. The code is 9a812c0, just before the last fix to the clock.
The first table is from one such machine, and the rest from another. [Newer single runs](governor.md#figures) of `failover.json` kept every gap under 0.7 s.

    go run ./cmd/drill workloads/rewrite-5m.json --seed 41    # and 42 and 43; add --no-events for the control

| Alternately with [the baseline](baseline.md) | Median of three | Worst | Target | The baseline's median (81eb110) |
|---|--:|--:|--:|--:|
| Worst-window p99 | 46 ms | **107 ms** | 70 ms | infinite |
| p50 | 20 ms | 26 ms | | 6.1 s |
| Slowest command | 158 ms | 198 ms | 400 ms | infinite |
| Refused, and unanswered | 0, 0 | 0, 0 | 0 | 3.5 million, 94,651 |
| Whole-rewrite p99 | 38.1 ms | 78.8 ms | | infinite |
| The control's p99 | 33.7 ms | 35.3 ms | 40 ms | not run |
| The first over its seed's control | 1.15 | **2.23** | 1.25 | |
| Rewrite of every record | 35 s | 47 s | 50 s | 127 s |
| Price change | 0.94 s | **1.11 s** | 1 s | 2.1 s |
| Memory, and disk | 3.0 GiB, 2.7 GiB | 3.1 GiB, 2.7 GiB | 4 GiB, 6 GiB | 3.3 GiB, 2.8 GiB |
| The generator's lag, p99 | 2.6 ms | 5.8 ms | | 2.3 s |

The baseline collapsed in every rewrite, and a fifth of its commands could not be checked. It ran its own drill, so some of the difference is [the drill's](one-machine.md#the-tail-was-the-drills-own).
The worst windows were **107,** 42 and 46 ms. The host took 0.9 cores away in the first run, and about 0.2 or less in every other.

**Most medians are worse than [a6f26fe's](one-machine.md#before-the-last-figures)** on another machine: its worst window was 42 ms, and its slowest command 80.
The baseline was slower here too. We have not run the two alternately, so we cannot rule out our own changes, such as the server's buffers.

    go run ./cmd/drill workloads/catch-up.json

| At 60,000/s, once; the host took 0.1 cores | Took | Target | Worst window meanwhile |
|---|--:|--:|--:|
| A replica killed for 2 million commands and two upgrades, from regaining its old index | 28 s | 30 s | **153 ms** |
| A replica with an empty disk | 20 s | 30 s | 41 ms |
| All seven killed, from their restart until they regain their index | 19.7 s | 20 s | |

All 12 million commands were answered, 606,683 of them after a refusal and the slowest after 21 s. A replica took at most 3.8 GiB. [Earlier runs](one-machine.md#catching-up), on busier hosts, missed the first two.

    go run ./cmd/drill workloads/failover.json

| At 120,000/s, once; the host took 0.5 cores | Leader killed | Its site cut off | Leader frozen | Target |
|---|--:|--:|--:|--:|
| Longest wait | **10.4 s** | **2.3 s** | **9.9 s** | 1 s |
| Worst window while degraded | **34 s** | **34 s** | **6.9 s** | 120 ms |

**This run was overloaded before its first fault,** with windows of 5 s. All 20.4 million commands were answered, 361,668 after a refusal and the slowest after 43 s. The first rewrite took **163 s,** and a replica **4.4 GiB.**
On other machines, [older code](one-machine.md#before-the-last-figures) twice kept every gap under 0.75 s, and once was overloaded likewise. In three alternate runs of a shorter version, fe10d1c and af02848 were overloaded alike, so the changes between them are not the cause.

**Even with no fault, a rewrite at 120,000 a second overloaded this machine.** With `rewrite-5m.json --rate-scale 2`, once, every command was answered, but the worst window was **1.4 s,** the slowest command **3.2 s,**
and **6,950** of 12 million met a refusal. The price change took **1.05 s,** and the rewrite **85 s.** Before any upgrade, windows were 54 and 63 ms. [We found no large part to avoid](one-machine.md#where-a-rewrites-time-goes).

## The fleet

    drill check workloads/fleet.json --credentials operator/ --site A --shares N --listen :7100 --json    # and one `drill load` on each machine of clients

**We have not run 1,000 machines.** We asked for them twice, and they did not start. The largest fleet that we had was 200, each of one core and 4 GiB: 7 voters, 93 observers,
a checker, and 99 that shared the 900 clients. Each figure is of one run.

| | 200 machines, 10,000/s | 200 machines, 20,000/s | 133 machines, 10,000/s | Target |
|---|--:|--:|--:|--:|
| Commit | 0c9491c | 0c9491c | 20da442 | |
| p50, and whole-run p99 | 68, 172 ms | 86, 220 ms | 56, 123 ms | |
| Worst-window p99 in the rewrite | **215 ms** | **304 ms** | **157 ms** | 100 ms |
| Slowest command, with no fault | 479 ms | **1,259 ms** | **671 ms** | 500 ms |
| Refused | **1** | **8** | **3** | 0 |
| Rewrite of 5 million records | 262 s | 235 s | 241 s | 5 min |
| Longest wait of any client, with the leader killed | 738 ms | 857 ms | 424 ms | 2 s |
| Worst window after that | 158 ms | **233 ms** | | 200 ms |
| The killed voter serves again, after its restart | 45 s | 51 s | | |
| Observers that agreed, and the furthest behind | 93, 0.3 s | 93, 2.0 s | 93, 0.4 s | all, 10 s |
| A replica's memory, and disk | 2.8, 2.6 GiB | 2.9, 2.7 GiB | 2.7 GiB | 3.5, 6 GiB |
| From outside: the median machine's core, and the five busiest | 39%, 97 to 99% | 45%, 96 to 100% | 54%, 93 to 100% | |
| From outside: the fullest machine's memory | 78% | 84% | 80% | |
| The generator's lag, p99 | 1.6 ms | 1.7 ms | | |

All 100 replicas agreed on every activation and digest, but for the killed voter at 20,000, which was still catching up when they were compared.
No leader was deposed without cause. At 10,000, one fell behind at the activation and handed over.

**These machines miss 100 ms before any upgrade:** their windows were 143 to 175 ms then. The leader's is full, mostly with packets, and every machine stands still for some 40 ms every two seconds.
The 200 did worse than the 133, though their code was [faster side by side](one-core.md#one-connection-for-two-voters). The journal has all the trials.

**A cut-off site, and the highest rate** (200 machines, 300,000 accounts, no upgrade, 0c9491c). With the leader's site silently cut off for 25 s at 10,000 a second, the longest wait was 1.4 s.
The worst window was 142 ms while it was away, and **315 ms** while its 34 replicas caught up. Then we raised the rate, for 10 s a step:

| Commands/s | 10,000 | 20,000 | 30,000 | 45,000 | 60,000 | 90,000 |
|---|--:|--:|--:|--:|--:|--:|
| Worst-window p99, ms | 149 | 259 | 338 | 821 | 1,581 | 7,127 |

It answered at most 68,700 a second, and refused 52,247 times. Within 10 s of the peak the waits were as before, and all 3.6 million commands were answered, and right.

**The leader's load does not grow with the observers** (133 machines, a million accounts, 10,000/s in a rewrite, be629b0, unchecked):

| Observers | Its process, cores | Its machine sends, MB/s | Worst-window p99 |
|--:|--:|--:|--:|
| 93 | 0.44 to 0.53 | 2.9 | 134 to 174 ms |
| 10 | 0.51 | 2.8 | 1,030 ms |
| 0 | 0.27 to 0.37 | 0.9 to 1.9 | Overloaded, with waits of 9 s |

With none, the voters carry the 900 clients themselves. The lead kept changing hands, so that row gives the three voters that held it, whose hosts took a quarter of their time.

## Release 1.1.0

*Full size* is 30 million accounts on seven machines of 8 cores and 32 GiB, at three sites. *One machine* is 5 million accounts, with the replicas and the load sharing 32 cores.
Each figure is of one run, unless several are listed. The full-size ones are of commit a324507, or of commits up to 75 minutes older where they have a star.

| What | Measured | Target |
|---|---|---|
| **A rewrite at full size,** `rewrite-30m.json`, three runs | | |
| Worst window, at 60,000 commands/s | 44, **68** and **78 ms** | 50 ms |
| Slowest command | 170, **285** and 184 ms | 250 ms |
| Rewrite of every record | **48, 104 and 56 s** | 30 s |
| Price change, refusals, memory | 0.6 s, none, 15.2 GiB | 1 s, none, 18 GiB |
| No upgrade, on the machines of the two worse runs | A p99 of **52 ms,** and a worst window of 91 ms | 40 ms |
| At 120,000/s\* | **52 ms,** slowest 90 ms, rewritten in 46 s | 50 ms |
| At 120,000/s on cold keys | **86 ms,** slowest 177 ms, rewritten in 123 s | 50 ms |
| At 240,000/s on cold keys, `peak-30m.json` | 81 ms, rewritten in 70 s, none refused, 14.5 GiB | 100 ms, 120 s, 20 GiB |
| Over HTTP, with a key on every write\* | 46 ms, slowest 116 ms | 50 ms, 250 ms |
| Over Diameter | **173 ms,** slowest **314 ms,** in a run that had 209 ms before any upgrade. Commit a6b95cd had 45 and 99 ms. A killed gateway costs 84 ms | 60 ms, 260 ms |
| **Faults at full size** | | |
| Site A cut off at 120,000/s, `site-loss-30m.json`, four runs\* | Gaps of 542 to 963 ms; **89 to 152 ms** while degraded | 1 s, 80 ms |
| Leader frozen, site cut off, leader killed, `failover-30m.json`, unchecked\* | Gaps of 702, 785 and 499 ms; 78 ms while degraded | 1 s, 80 ms |
| Leader stopped on purpose\* | Longest wait **128 ms** | 100 ms |
| Catching up from 2 million commands behind, and from an empty disk\* | 4 s, and 115 s | 30 s, 5 min |
| All seven restarted\* | No answer for 40 s | 120 s |
| **Data out, at full size and 60,000/s**\* | | |
| Lag of the feed, and of the archive, p99 | 46 ms, and 0.6 s | 1 s, 2 s |
| Catching up, for the feed and the Kafka exporter | Over 430,000/s; **130,000/s** from a replica short of cores | 180,000/s |
| Worst window with readers, over that without, three pairs | **1.4, 1.5** and 1.04 times, on hosts too noisy to tell | 1.1 times |
| Every voter destroyed | Serving after 259 s, with no answered command missing | 15 min, 2 s |
| Compressed export | 3 min 39 s, in 0.4 GiB | 5 min |
| **One machine** (commits 3772336 and 1771578) | | |
| `catch-up.json`, on a busy host | From 2 million behind in 14 s, from an empty disk in 29 s, all restarted in 18 s; **73 ms** | 30, 30 and 20 s; 70 ms |
| `failover.json` at 120,000/s | Gaps of 309 to 504 ms; 89 ms while degraded; **136 ms** as a rewrite began; rewrites of 48 and **56 s** | 1 s, 120 ms, 70 ms, 50 s |
| A voter stutters, `stutter-5m.json` | A worst window of 49 ms, and of 64 ms without the fault | 1.25 times |
| `overload.json` on two cores, three runs | The worst rate is **80, 43 and 59%** of the best. The p99 is at most 2.1 times the p50. The least served client gets 82, **38** and 56% of the mean | 90%, 3 times, 50% |
| **Highest rates** | | |
| Go client, in a full-size rewrite (commit a6b95cd) | 448,000/s, against 213,000 for commit 6f13989 in turn | Twice |
| HTTP, and Diameter, with 5 million accounts\* | 280,000/s at a p99 of 75 ms, and 240,000/s at 155 ms. Beyond that, the load's machines fell behind | |
| **The fleet** (commit 0c9491c, and not measured since) | | |
| 200 machines of one core, with 93 observers, at 10,000/s | **215 ms,** slowest 479 ms, rewritten in 262 s | 100 ms, 500 ms, 5 min |

We have run the fleet on 200 machines, and never on the 1,000 that it was specified for. [PostgreSQL and etcd](against-others.md) have a page of their own.

## Release 1.3.0

The two releases took turns, on virtual machines whose other tenants took up to 4.6 of 8 cores. Each figure is of one run, unless several are listed.

### Thirty million accounts

Seven machines of 8 cores and 32 GiB, at three sites. [The journal](three-questions-for-many-machines.md) has the hosts' share of each run.

| `rewrite-30m.json`, cut to 150 s: 60,000 commands/s | Measured | Release 1.2.0 | Target |
|---|---|---|---|
| Worst window | **99, 135 and 88 ms** | 1,200, 84 and 188 ms | 50 ms |
| The same, with no upgrade | 98, 146 and 67 ms | | |
| Slowest command | **465,** 227 and **448 ms** | 2,521, 155 and 334 ms | 250 ms |
| Rewrite of every record | 27, 27 and **98 s** | 129, 110 and 132 s | 30 s |
| Price change | 0.96, **1.1** and 0.9 s | 1.4 to 2.0 s | 1 s |
| A replica's memory, and disk | 17 and 14 GiB | 16 and 13 GiB | 18 and 23 GiB |

The third run and its control were ended before their checks had finished, and the first control raised an alarm for a slow disk. These hosts varied too much to show whether a rewrite stays within 1.2 times its control.
On quieter ones, two slightly earlier builds had worst windows of 76 and 46 ms, and 1.2.0 had 46 ms.

### The national carrier

No machine that we have shows its rate and its size at once, so these are separate results. **Neither meets its target.**

| Rate: `national.json --accounts 30000000`, on the seven machines above | Measured | Target |
|---|---|---|
| Worst window in a rewrite at 300,000/s | **293 ms** on quiet hosts, where most had about 100. **3.6 s** on busy ones | 50 ms |
| Answers a second in a surge to 600,000 | **536,000** on the quiet hosts, and **230,000 to 430,000** on the busy ones, where 1.2.0 gave about 200,000. **Some were refused,** and retried | Within 2% |
| The leader's site lost at 300,000/s | A gap of 770 ms, and then windows of **91 to 637 ms** | 1 s, 80 ms |
| Catching up from an empty disk at 300,000/s | 133 s | 8 min |
| Answering again after all seven restart | 58 s | 120 s |

| [Size](the-national-waits.md): `national.json --voters 1 --shared-cores 16`, with 100 million accounts | Measured | Target |
|---|---|---|
| Rewrite of every record, and memory | 106 s, 41 GiB | 5 min, 48 GiB |
| Worst window at 300,000/s | **196 ms,** and **14.5 s** on a very busy host | 50 ms |
| Answering again after a restart | 106 s | 120 s |

Those are from two runs of earlier builds. The drill failed both for an alarm about the disk, as it did the run on quiet hosts above. A third attempt did not finish.

### One machine

The seven replicas and the load shared 32 cores, with 5 million accounts.

| What | Measured | Release 1.2.0 | Target |
|---|---|---|---|
| [`rewrite-5m.json`](the-lone-slow-window.md), cut to 65 s: worst window | 58, 37 and 67 ms | 234, 76 and 66 ms, on another machine | 70 ms |
| Its rewrite, and its price change | 15 to 16 s, and 0.8 to 0.9 s | 35 to 56 s, and 1.4 to 1.9 s | 20 s, 1 s |
| [`saturate-5m.json --rate-scale 1.5`](the-gains-again.md): thousands of answers a second | **228, 241 and 250** | 111, 175 and 179 | 1.75 times |
| In that overload: the worst rate over the best | **83, 75 and 78%** | 45, 73 and 73% | 90% |
| In that overload: the least served client over the mean | 86, 83 and 86% | 83, 72 and 80% | 50% |
| [`midnight.json --no-faults`](midnight.md), cut to 95 s: worst window as every account renews | 36, 39 and 37 ms, against controls of 151, 33 and 34 | | 1.25 times |
| [`nine-voters.json`](healing-after-a-lost-site.md), with 4 million accounts: gaps as a site and then the leader are lost | 344 to 466 ms | | 1 s |

The rewrite's controls had worst windows of 92, 65 and 124 ms, from slow spells that we have not traced. So 1.2 times the control is **not shown** here either. At this size, that release let a snapshot's turn pass during the rewrite.

### The fleet

`fleet.json` ran on 200 machines of one core, with all 100 replicas and 900 clients. It has never run on the 1,000 machines that it was specified for.

| What | Measured | Release 1.2.0 | Target |
|---|---|---|---|
| Worst window at 10,000/s, and slowest command | **164 ms,** 483 ms | 216 ms, 1,278 ms | 100 ms, 500 ms |
| Rewrite of every record | 80 s | 49 s | 5 min |
| Gap when the leader is killed | 399 ms | | 2 s |

### Against PostgreSQL

[The comparison](../internal/proof/compare/README.md) gives both seven members, the same three sites' delays and the same traffic, on one machine of 32 cores. PostgreSQL runs a far simpler command, behind a gateway that batches.
These are the medians of [three alternating runs](against-others.md#the-fifth-round), with the worst in brackets.

| | p99 at 240,000/s | p99 at 340,000/s | Rewriting a million records at 30,000/s | p99 meanwhile |
|---|--:|--:|--:|--:|
| Rulebook, 1,000 connections | 81 ms (81) | 412 ms (519) | 4.2 s (4.4) | 28 ms (29) |
| PostgreSQL | 97 ms (233) | 559 ms (2,015) | 4.5 s (4.5) | 81 ms (82) |
| The same, rewriting with four workers | | | 2.4 s (2.6) | 737 ms (836) |

We aim at twice its rate, and **are about level,** on 2.9 times its processor time.

## Release 1.4.0

These are three runs each on one machine of 32 cores. The journal has [the method](the-cost-of-level-5.md).

| What | Measured | Target |
|---|---|---|
| `failover.json`: the gap when the leader is killed | 324, 337 and 588 ms | 1 s |
| When its site is cut off | 459, 622 and 426 ms | 1 s |
| When it is paused | 455, 504 and 520 ms | 1 s |
| `rewrite-5m.json`: worst window | **70.1,** 60 and 54 ms | 70 ms |
| `saturate-5m.json --rate-scale 1.5`: thousands of answers a second | 258, 282 and 292 | |
| 60,000 requests a second through Diameter, on a million accounts: the window of a price change | **78,** 55 and **69 ms** | 60 ms |
| The same: the worst window of a rewrite | **74, 69 and 99 ms** | 60 ms |

Gaps were not measured again on separate machines, where earlier releases had some of [1 to 2.1 s](waits-that-nobody-had-explained.md#gaps-of-1-to-21-s).

# What callers leave: the sweep, the gap and the collector

**The problem.** The worst window of `rewrite-5m.json` should have a p99 of 30 ms, and at most 1.15 times its control's. It had 36 to 45.
**That target is still missed,** at [32 to 33 ms](#the-final-settings-measured). This entry says what we learnt, and what we changed for it.

The runs had seven voters and 5 million accounts, on a separate machine of 32 cores, and were cut to 25 to 35 s. Every answer was right.
That machine's host often took cores away, which decided more than any change did. The first run on a fresh machine was the worst both times, perhaps because its memory had never been touched.

## Where the tail was

One run each, at ac087f2e. *Stolen* is the processor time that the host took in the whole run.

| Run | Windows, ms | Floor | Replicas' cores | Stolen, s |
|---|---|--:|--:|--:|
| Control | 33, 32, 30, 30, 30, 30 | 23 to 25 | 14.5 | 38 |
| Both upgrades, first run | 36, 54, 63, 49, 64, 77 | 26 to 34 | 16.7 | 115 |
| With the disks in memory | 29, 30, 34, 34, 31, 30 | 24 to 26 | 16.5 | 16 |
| With `GOGC=3000` | 43, 32, 36, 34, 32, 31 | 24 to 26 | 16.8 | 14 |
| At twice the rate | 47, 70, 82, 74, 85, 79 | 27 to 32 | 19.6 | 43 |

A calm window is 5 to 6 ms over its floor, so 30 ms leaves a rewrite almost nothing. A second of compiling adds about 5 ms, and a sweep 2 to 7. No stage stands out: all grow as the cores fill.

## The sweep

A trial build changed the sweep's pace every second, while the host took two to four cores. Each figure is the median of four or five seconds.

| Records a second | p99, ms | Longest wait of a batch in 50 ms, at the median voter | Its mean wait |
|--:|--:|--:|--:|
| No sweep | 35 to 40 | 3.3 | 1.8 |
| 60,000 | 47 | 4.8 | 2.5 |
| 110,000 | 47 | 4.9 | 2.7 |
| 200,000 | 53 | 5.8 | 3.2 |
| 300,000 | 70 | 8.0 | 4.2 |
| 450,000 | 77 | 9.2 | 5.0 |

So the p99 grows by some six times the longest wait. [The earlier rule](the-sweeps-pace.md) gave way only at a mean wait of 6 ms, which none of these reach, and went faster than usual while the mean was under 2.

Voters now report that longest wait. The governor remembers it from before the sweep, and slows the sweep while it has grown by over half a millisecond.
It stops at 110,000 records a second, which by our estimate ends 5 million in about 40 s, and below which we saw no gain. Only the earlier rules, for real queues, go lower. Under load a sweep also starts at a quarter of its earlier pace.
**So on a full machine a rewrite takes up to 40 s, and not 14.** The waits come first. At full size it may take four minutes, and nothing ran at that size.

**Our first settings lost** (0466aad7f). They allowed a whole millisecond, and the compilations had raised the remembered wait from 2.5 to 3.5 ms. The sweep kept its usual pace.

| With those settings | Windows, ms | Rewrite, s | Stolen, s |
|---|---|--:|--:|
| First run, with two takeovers during the price change | 34, 119, 57, 40, 38, 37, 32 | 18 | 47 |
| At fc16cbaa | 41, 33, 59, 39, 42, 38, 35 | 21 | 51 |

We did not find why the second of the activation had 60 to 80 ms in both.

## The gap between a client's messages

A replica asked for a gap whenever it got over 2,500 messages a second for each core, even with time to spare. A prototype without that gained 5 ms on three voters. It judged by the processor time in use, which compiling and sweeping raise too.
We judge by the answers: a gap may grow only while they take 5 ms longer than at the best times of the last minute, or take 80 ms.

**Our first mark, of 15 ms, lost** (033f92fa5). At twice the rate, with the cores full and the rule changed every two seconds:

| Median of six to eleven seconds | The old rule | From 15 ms |
|---|--:|--:|
| p99 with no sweep, ms | 73 (62 to 84) | 90 (78 to 135) |
| In a sweep | 155 | 165 |

A full machine needs the gap early. With 5 ms the rule should act there as the old one did, and ask for nothing when calm. We did not measure that.
An overload still gets its gap: offered 400,000 commands a second, the cluster answered 242,000 to 291,000 in a window.

## Collections

A calm replica allocates about 600 bytes a command, in many places, and collects every 10 to 15 s. A compilation allocates some 200 MB, of which 60 are the interpreter's code, which every collection then scans.
Go began each collection within 2% of its limit, so goroutines that allocated, the loop among them, did 20 to 58 ms of the marking.

**Starting them ourselves lost** (0fa0fb5c1), and is removed. A replica collected at the same size, but by its own call, with Go's limit further off, and not until up to 3 s after a compilation.
In three such collections on a busy machine, those goroutines still did 1, 32 and 90 ms of the marking. The wait also moved the collections into the sweep's first seconds, which are the worst.
Both runs with the slow activation had this change, so it is a suspect there. [Putting them off](the-first-window.md) had lost before, and `GOGC=3000` gained nothing either.
What is left to try is a smaller heap: not making the interpreter's code until a call needs it.

## What we left

Changed every two seconds, in a calm run on 2 million accounts:

| Median of eight seconds | p99, ms | p50 | The machine's cores |
|---|--:|--:|--:|
| Unchanged | 30.4 | 17.5 | 16.6 |
| A batch every millisecond | 29.8 | 16.7 | 17.5 |
| Workers for every 32 calls | 31.4 | 16.9 | 17.6 |
| Both | 30.3 | 16.7 | 18.8 |

Each costs as much processor time as 70,000 records a second of a sweep, so neither would help the worst window.

- **Timing a far site's parcels to arrive just before a batch** could save 0.7 ms, but a late one would wait a whole gap, just in the tail. Not built.
- **Compiling** already takes one core. Voters cannot take turns at it, since one turn is 0.6 s of the second that a price change has.
- **Instances** were already made ahead.

What limits the number on one machine is its cores: seven replicas and the drill use about two thirds of them before any rewrite.

## The final settings, measured

Three runs each took turns, cut to 30 s, with the price change at 6 s and the rewrite at 12 s. The host took 4 s or less, except where it says. Every answer was right, and there was no election.

| | Worst window, ms | Replicas' cores | Rewrite, s |
|---|--:|--:|--:|
| ac087f2e, nine runs | 68 and 42 (75 and 21 s stolen), 36, 35, 35, 35, 33, 35, 36 | 16.9 to 17.1 | 14 to 16 |
| The final settings | 33, 32, 33 | 16.2, 16.1, 15.9 | 17, 17, 17 |
| With three more threads for Go's scheduler | 33, 34, 33 | 16.7, 16.7, 16.5 | 19, 18, 19 |
| With the sweep slowing only to 275,000 records a second | 31, 34, 32 | 15.9, 16.0, 15.9 | 16, 17, 16 |

The floor was 23 to 26. The load ended just before most of those rewrites did. So the estimate of 40 s above holds only for a host that takes cores away, and the slow activations did not recur.
We had guessed that readers wait for a thread while the sweep's workers hold all four. Spare threads only cost processor time. Neither trial was kept, and each was one line.

# What the fixes of release 1.4.0 cost

Commits 5160a79d and d9ba6a2d ran in turn, three times each, under their own drills, on one machine with 32 AMD EPYC cores.
The workloads were `rewrite-5m.json`, cut from 100 to 70 s, and `saturate-5m.json --rate-scale 1.5`. In all twelve runs every command was answered, and every answer was right.

The figures are in the order of the runs. The host disturbed the first run of 5160a79d: its cores waited 178 s in all, and under 3 s in each other run.

| | 5160a79d | d9ba6a2d |
|---|---|---|
| Rewrite: p50, ms | 21.3, 16.2, 16.5 | 16.2, 16.8, 16.4 |
| p99, ms | 55.9, 29.2, 37.5 | 29.1, 48.8, 30.0 |
| The worst window of the upgrades, ms | 92.4, 31.6, 47.1 | 31.0, 68.1, 33.0 |
| The worst window of the run, ms | 92, 32, 50 | 31, 98, 33 |
| The rewrite's length, s | 15.8, 12.4, 13.0 | 12.7, 13.4, 13.3 |
| Cores of all replicas | 15.7, 15.0, 15.0 | 15.2, 15.2, 15.2 |
| Saturation: thousands of answers a second, from 10 to 20 s | 240, 292, 277 | 287, 299, 292 |
| A replica's peak memory, GiB | 4.03, 3.94, 4.02 | 4.09, 4.06, 4.11 |

No loss of capacity shows, and no gain, since the quiet runs overlap. Memory and processor time are up by 1 to 3%.
Three pairs do not settle the tail. The new commit's second run had a slow spell on a quiet host, before its rewrite, and we did not trace it.

The fixes were timed together, and not one by one. These workloads do not measure Lanterna's v5 and v6, the command line's keeping of old rows, files of calls or the Kafka exporter, whose notes give their costs.

## What the later fixes cost

Commits 39ec5454 and 1575d154 ran in turn, three times each, under their own drills, on one machine with 32 AMD EPYC cores.
The workloads were `rewrite-5m.json`, uncut, `saturate-5m.json --rate-scale 1.5`, and 30 s at 60,000 commands a second through the Diameter gateways:

    jq '.accounts=1000000|.duration_s=30' workloads/rewrite-5m.json >gy.json
    drill gy.json --via gy --json

All eighteen runs passed, with no violation and no election. Every command was answered, and every answer was right.

The figures are in the order of the runs. A window's figure is the p99 of its writes, and a rewrite's length counts from its activation.
The host disturbed two runs of `rewrite-5m.json` a little: it took 13 s of processor time from the first of 39ec5454, and 18 s from the third of 1575d154. It took at most 5 s from any other run.

| | 39ec5454 | 1575d154 |
|---|---|---|
| **Rewrite:** p50, ms | 16.8, 16.3, 16.4 | 16.3, 16.6, 16.8 |
| p99, ms | 32.1, 30.0, 33.3 | 29.6, 31.0, 31.4 |
| The worst window of the price change, ms | 34.8, 29.8, 62.3 | 30.2, 31.6, 31.2 |
| The worst window while rewriting, ms | 38.8, 39.0, 32.5 | 34.0, 65.8, 36.0 |
| The worst window of the run, ms | 38.8, 39.0, 62.3 | 34.0, 65.8, 69.9 |
| The rewrite's length, s | 14.8, 13.5, 12.7 | 13.5, 14.3, 14.0 |
| Thousands of answers a second, from 10 to 20 s | 60, 60, 60 | 60, 60, 60 |
| Cores of all replicas | 15.6, 15.2, 15.0 | 15.2, 15.6, 15.4 |
| A replica's peak memory, GiB | 3.63, 3.51, 3.53 | 3.63, 3.48, 3.48 |
| **Saturation:** thousands of answers a second, from 10 to 20 s | 288, 308, 272 | 269, 254, 290 |
| The same, at the overload's worst | 249, 292, 246 | 235, 244, 253 |
| The same, at the run's best | 298, 330, 309 | 314, 297, 331 |
| p50, s | 5.7, 4.5, 6.2 | 6.4, 6.8, 5.5 |
| p99, s | 12.3, 9.8, 12.4 | 12.6, 13.5, 10.6 |
| The worst window, of the rewrite and of the run, s | 12.8, 10.2, 13.0 | 13.2, 14.2, 11.0 |
| The rewrite's length, s | 34.3, 31.3, 34.3 | 34.8, 35.7, 32.3 |
| Commands refused, and answered later | 0, 0, 0 | 0, 153, 0 |
| Cores of all replicas | 19.6, 18.9, 19.8 | 19.9, 20.0, 19.1 |
| A replica's peak memory, GiB | 4.00, 3.97, 4.04 | 4.15, 4.00, 3.98 |
| **Diameter:** p50, ms | 19.7, 20.7, 19.4 | 25.7, 25.5, 25.8 |
| p99, ms | 39.7, 40.7, 36.0 | 82.2, 124.2, 99.1 |
| The worst window before any upgrade, ms | 39.3, 32.4, 32.1 | 37.5, 37.6, 37.0 |
| The worst window of the price change, ms | 53.1, 38.0, 36.5 | 178.2, 218.6, 193.0 |
| The worst window while rewriting, ms | 44.8, 47.5, 41.9 | 61.3, 59.6, 85.2 |
| The worst window of the run, ms | 53.1, 47.5, 41.9 | 178.2, 218.6, 193.0 |
| The slowest command, ms | 86, 66, 62 | 228, 259, 237 |
| The rewrite's length, s | 5.5, 5.5, 5.5 | 5.6, 5.6, 5.7 |
| Thousands of answers a second, from 10 to 20 s | 60, 60, 60 | 60, 60, 60 |
| Commands counted as declined | 8,831, 8,823, 8,830 | 2,528, 2,524, 2,528 |
| Cores of all replicas | 14.9, 14.9, 14.7 | 17.1, 17.0, 17.2 |
| Cores of the busiest gateway | 1.11, 1.11, 1.11 | 1.03, 1.02, 1.02 |
| A replica's peak memory, GiB | 1.68, 1.66, 1.73 | 1.81, 1.74, 1.75 |

**Through Diameter the new commit was slower in every run,** though it held the rate. The replicas took 15% more processor time, the median wait rose by 6 ms, and the p99 went from 40 ms to 99 in the median.
The window of the price change went from 38 ms to 193, on a quiet host. Its slowest commands seem to follow the activation, since the p99 from submission to activation was 81 ms.
[A session's request now takes more fuel](what-an-account-remembers.md), which may explain the processor time, but we took no profile. Nor did we trace that window, or why fewer commands count as declined. Each commit matched its own model.

Through the Go client at 60,000 a second, no cost shows in the p50, the p99, the cores or the memory. Three pairs do not settle the tail: the new commit had a lone window over 60 ms in two runs, and the old in one.
Nor do they settle capacity. Its median fell by 7%, from 288,000 to 269,000, but the runs overlap.

The fixes were timed together, and not one by one. These workloads run only v1 to v3, and 30 s do not show how the records grow over a day of credit control.

By inference, that window is the probation's, since [its shadow](a-shadow-for-probation.md) runs each write twice, and the missing declines are the unpaid events, which are now `ok`.

## What the third batch of fixes cost

Commits a3ce132b and a651d43a ran in turn, three times each with no warm-up, under their own drills, on one machine with 32 AMD EPYC cores.
Each turn ran 30 s through the Diameter gateways (`rewrite-5m.json` with 1,000,000 accounts, `--via gy`), then `saturate-5m.json --rate-scale 1.5`, then `rewrite-5m.json`, uncut.
All eighteen runs exited with 0, with no violation, no unanswered command and no election.

The figures are in the order of the runs. A window's figure is the p99 of its writes. The price change's window is that from 10 to 15 s (saturation has no price change). The rewrite's windows are those that overlap it, from submission to its end, and its length counts from activation.
**The host disturbed the first turn of a3ce132b:** it took 40, 31 and 15 s of processor time from its three runs. It took 2, 3 and 6 s from the first turn of a651d43a, and at most 3 s from any other run.

| | a3ce132b | a651d43a |
|---|---|---|
| **Diameter:** p50, ms | 42.4, 29.0, 26.8 | 27.2, 27.9, 27.0 |
| p99, ms | 686.1, 113.7, 141.3 | 52.5, 69.6, 63.9 |
| The worst window before any upgrade, ms | 62.6, 43.9, 38.1 | 41.6, 42.2, 37.6 |
| The worst window of the price change, ms | 757.8, 244.2, 231.4 | 53.8, 64.9, 48.5 |
| The worst window while rewriting, ms | 154.6, 67.8, 75.8 | 60.3, 98.8, 85.2 |
| The worst window of the run, ms | 757.8, 244.2, 231.4 | 60.3, 98.8, 85.2 |
| The slowest command, ms | 856, 298, 285 | 104, 180, 146 |
| The rewrite's length, s | 10.1, 5.8, 5.6 | 5.6, 6.1, 6.1 |
| Thousands of answers a second, from 10 to 20 s | 60, 60, 60 | 60, 60, 60 |
| Commands refused, and answered later | 699, 0, 0 | 0, 0, 0 |
| Cores of all replicas | 17.6, 17.3, 17.2 | 17.1, 17.4, 17.2 |
| A replica's peak memory, GiB | 1.89, 1.70, 1.73 | 1.69, 1.76, 1.78 |
| **Saturation:** thousands of answers a second, from 10 to 20 s | 194, 259, 271 | 246, 275, 286 |
| p50, s | 11.3, 6.9, 6.1 | 7.5, 6.0, 5.4 |
| p99, s | 20.6, 13.7, 12.2 | 14.9, 13.1, 10.1 |
| The worst window, of the rewrite and of the run, s | 21.4, 14.2, 12.6 | 15.4, 13.7, 10.6 |
| The rewrite's length, s | 43.7, 35.2, 34.2 | 37.2, 35.4, 31.9 |
| Commands refused, and answered later | 84, 0, 0 | 0, 164, 0 |
| Cores of all replicas | 21.2, 19.9, 19.9 | 20.6, 20.1, 19.0 |
| A replica's peak memory, GiB | 4.09, 4.04, 4.00 | 3.98, 4.00, 4.01 |
| **Rewrite:** p50, ms | 17.7, 16.8, 16.9 | 17.7, 16.6, 16.8 |
| p99, ms | 42.0, 38.3, 35.5 | 41.1, 33.9, 31.2 |
| The worst window of the price change, ms | 32.3, 49.8, 31.4 | 30.8, 30.2, 33.8 |
| The window after it, from 15 to 20 s, ms | 48.5, 73.0, 97.5 | 55.9, 30.4, 32.2 |
| The worst window while rewriting, ms | 64.3, 36.1, 38.1 | 50.2, 54.3, 36.0 |
| The worst window of the run, ms | 64.3, 73.0, 97.5 | 61.1, 54.3, 36.0 |
| The rewrite's length, s | 15.2, 14.5, 14.1 | 15.3, 13.7, 14.4 |
| Thousands of answers a second, from 10 to 20 s | 60, 60, 60 | 60, 60, 60 |
| Cores of all replicas | 15.9, 15.7, 15.5 | 16.1, 15.4, 15.7 |
| A replica's peak memory, GiB | 3.74, 3.44, 3.59 | 3.70, 3.60, 3.70 |

Through Diameter, the price change's window and the p99 were lower in every run of the new commit. Its window while rewriting was higher in two runs than in either quiet run of the old, and that rewrite up to 0.5 s longer; three pairs do not settle that.
No change of capacity shows: the runs overlap, and both commits got faster from turn to turn. No cost shows in cores or memory.
The fixes were timed together, and not one by one.

## Gaps

Commits 5160a79d and 4e40f639 ran `failover.json` in turn, uncut, three times each, under their own drills, on one machine with 32 AMD EPYC cores. All 122 million commands were answered, and every answer was right.
The host kept the cores waiting for 40, 4 and 34 s in the runs of 5160a79d, and for 2, 9 and 13 s in the others.

| In ms, in the order of the runs | 5160a79d | 4e40f639 |
|---|---|---|
| The gap when the leader is killed | 468, 312, 335 | 324, 337, 588 |
| When its site is cut off | 425, 402, 373 | 459, 622, 426 |
| When it is paused | 508, 472, 511 | 455, 504, 520 |
| The slowest command | 526, 491, 525 | 499, 664, 613 |
| p99 | 99, 80, 89 | 91, 94, 92 |

The loss of a site cost more in every run of the new commit, by 24 to 220 ms. Three pairs do not settle that, and we did not trace it.

## The whole release

Commits 5160a79d and cb5eea93 ran in turn, three times each with no warm-up, under their own drills, on one machine with 32 AMD EPYC cores.
Each turn ran 30 s through the Diameter gateways (`rewrite-5m.json` with 1,000,000 accounts, `--via gy`), then `saturate-5m.json --rate-scale 1.5`, then `rewrite-5m.json`, uncut.
All eighteen runs exited with 0, with no violation, no election, and no command unanswered or refused.

The figures are in the order of the runs. A window's figure is the p99 of its writes. The price change's window is that from 10 to 15 s (saturation has no price change). The rewrite's windows are those that overlap it, from submission to its end, and its length counts from activation.
**The host disturbed the first turn of 5160a79d:** it took 57, 7 and 48 s of processor time from its three runs, and at most 3 s from any other run.
A replica reported a slow disk for about 3 s in that turn's `rewrite-5m.json`, during its worst window, and another after the load of the third saturation of cb5eea93.

| | 5160a79d | cb5eea93 |
|---|---|---|
| **Diameter:** p50, ms | 26.9, 18.4, 18.9 | 25.5, 25.2, 25.2 |
| p99, ms | 71.4, 34.3, 34.6 | 61.3, 52.9, 57.3 |
| The worst window before any upgrade, ms | 55.7, 30.8, 31.9 | 39.2, 38.0, 37.2 |
| The worst window of the price change, ms | 70.9, 36.0, 36.7 | 78.3, 54.8, 69.1 |
| The worst window while rewriting, ms | 103.4, 38.3, 38.4 | 74.2, 69.4, 98.8 |
| The worst window of the run, ms | 103.4, 38.3, 38.4 | 78.3, 69.4, 98.8 |
| The slowest command, ms | 149, 56, 64 | 115, 103, 136 |
| The rewrite's length, s | 5.8, 5.4, 5.4 | 5.8, 5.6, 5.6 |
| Thousands of answers a second, from 10 to 20 s | 60, 60, 60 | 60, 60, 60 |
| Cores of all replicas | 14.7, 14.5, 14.4 | 17.0, 17.1, 17.1 |
| A replica's peak memory, GiB | 1.72, 1.64, 1.61 | 1.73, 1.71, 1.76 |
| **Saturation:** thousands of answers a second, from 10 to 20 s | 224, 280, 314 | 258, 282, 292 |
| p50, s | 8.4, 5.7, 4.8 | 6.6, 5.9, 5.5 |
| p99, s | 15.2, 12.0, 9.4 | 12.6, 11.2, 10.4 |
| The worst window, of the rewrite and of the run, s | 15.7, 12.6, 9.7 | 13.0, 11.7, 10.8 |
| The rewrite's length, s | 37.2, 33.7, 30.9 | 34.6, 33.1, 31.9 |
| Cores of all replicas | 20.1, 19.6, 18.8 | 19.8, 19.4, 18.8 |
| A replica's peak memory, GiB | 4.04, 4.10, 4.05 | 3.98, 4.10, 3.98 |
| **Rewrite:** p50, ms | 17.8, 16.9, 16.3 | 17.3, 17.3, 16.6 |
| p99, ms | 65.4, 35.3, 31.6 | 41.1, 39.4, 35.1 |
| The worst window of the price change, ms | 64.3, 30.6, 29.6 | 30.3, 28.9, 30.8 |
| The window after it, from 15 to 20 s, ms | 66.8, 30.1, 30.6 | 70.1, 59.9, 53.5 |
| The worst window while rewriting, ms | 69.6, 34.8, 45.3 | 50.8, 53.2, 44.5 |
| The worst window of the run, ms | 291.8, 59.5, 45.3 | 70.1, 59.9, 53.5 |
| The slowest command, ms | 340, 83, 69 | 105, 102, 85 |
| The rewrite's length, s | 14.9, 14.1, 12.9 | 13.5, 13.8, 13.6 |
| Thousands of answers a second, from 10 to 20 s | 60, 60, 60 | 60, 60, 60 |
| Cores of all replicas | 15.3, 15.0, 14.9 | 15.0, 15.2, 15.0 |
| A replica's peak memory, GiB | 3.47, 3.55, 3.62 | 3.46, 3.57, 3.46 |

**Through Diameter every run of the new commit was slower than both quiet runs of the old,** though it held the rate: the replicas took 18% more processor time, the median wait rose by 6 to 7 ms, the p99 went from about 34 ms to 53 to 61, and the worst window from 38 ms to 69 to 99.
Through the Go client no change shows in capacity, cores, memory or the rewrite's length, though both commits got faster in saturation from turn to turn, so a small one could be hidden.
But at 60,000 a second the window after the price change was the new commit's worst in every run, at 54 to 70 ms against 30 to 31 in the old one's quiet runs, and its p99 was 35 to 41 ms against 32 to 35; we traced neither.

One later fix touches a command's way, and was not timed: each read of a row [sets a bit](bugs/shadow-takes-too-many-rows-for-new.md).

# The baseline

Commit **81eb110** is the first at which seven replicas upgrade under load. It executes after commit, one command at a time.
Later versions are measured against it.

We ran `drill workloads/rewrite-5m.json --json` on one quiet machine of 32 cores (AMD EPYC), **once each**, with no violation in any run.

| | Limit | 60,000/s | 60,000/s, `--no-events` | `--rate-scale 0.5` |
|---|--:|--:|--:|--:|
| p50 | | 4.1 s | 39 ms | 33 ms |
| p99 | 40 ms, with no events | 53 s | 71 ms | 62 ms |
| Worst window's p99 | 70 ms | infinite | 83 ms | 82 ms |
| Slowest command | 400 ms | infinite | 150 ms | 191 ms |
| Refused, and unanswered | 0 | 3,455,101 and 31,718 | 0 | 0 |
| Elections | | 1 | 0 | 0 |
| Price change | 1 s | 2.5 s | | 1.05 s |
| Rewrite | 50 s | 122 s | | 98 s |
| Cores: busiest replica, all seven, the drill | | 2.3, 15.2, 11.4 | 2.5, 16.3, 9.3 | 2.5, 14.6, 8.7 |
| Generator's lag, p99 | | 1.5 s | 9.0 ms | 4.5 ms |
| A replica's memory, and disk | 4 and 6 GiB | 3.1, 2.8 | 2.4, 2.8 | 2.4, 2.6 |

**Neither rate meets the limits on waits,** and we tried none lower. Both rewrites outlasted the 100 s of load.

- **At 60,000/s the cluster collapses once v3 is active,** and does not recover while the load lasts. That run was also disturbed:
  its cores waited 90 s in all for the host's, against 3 and 13 s in the others. Its windows were at 133 to 251 ms before any upgrade.
- **Half the rate takes nine tenths of the CPU.** So the cost is probably in packets and wake-ups, more than in commands.
- **At 30,000/s only compiling breaks the limit.** The windows are at 46 to 61 ms, but for 132 ms when v2 is submitted and 82 ms when v3 is.
- **The sweep is slow:** 51,000 records a second, which is a seventh of a core's work.
- **The disk is a small part.** A 4 KiB probe, synced ten times a second during part of each run, took 0.6 to 1.3 ms, with a p99 of 4 to 9 ms.

On one core a command takes 4.7 µs and a swept record 2.6 to 2.8 µs: see [the replay](replay-and-its-figures.md).

## Against release 1.3.0

The baseline and commit 828f5b2a took turns, three times each, on one virtual machine of 32 cores. To fit our time, we cut the workload to a million accounts and 35 s, still at 60,000/s. No run had a violation.

    jq '.accounts=1000000|.duration_s=35|.events[0].at_s=5|.events[1].at_s=10' workloads/rewrite-5m.json >W.json
    go build -o drill.bin ./cmd/drill && CGO_ENABLED=0 go build -o /dev/null ./cmd/rulebook && sync
    ./drill.bin W.json --json --report ''

| Each run | 81eb110 | 828f5b2a |
|---|--:|--:|
| p50, ms | 932, 138, 79 | 21, 17, 16 |
| p99, ms | 13,697, 571, 518 | 40, 32, 30 |
| p99 during the price change, ms | 406, 379, 396 | 66, 70, 73 |
| p99 during the rewrite, ms | 15,008, 580, 526 | 41, 35, 31 |
| Highest write p99 of all seven windows, ms | 20,185, 602, 571 | 43, 38, 38 |
| Slowest command, ms | 26,692, 635, 617 | 111, 91, 111 |
| Refused | 781,299, 0, 0 | 0, 0, 0 |
| Price change, s | 2.0, 1.7, 1.5 | 0.9, 0.9, 0.9 |
| Rewrite from its submission, s | 34.3, 28.1, 28.2 | 6.2, 5.6, 5.2 |
| Cores of all seven | 16.7, 16.3, 16.7 | 14.7, 15.0, 14.8 |
| A replica's memory, GiB | 1.1, 0.9, 0.9 | **1.7, 1.8, 1.6** |
| Generator's lag at p99, ms | 397, 26, 22 | 3.3, 1.9, 1.6 |
| Processor-seconds that the host withheld | 65, 73, 13 | 114, 20, 2 |

**By the medians, the rewrite is five times as fast, at a sixteenth of the p99, and a replica takes 1.8 times the memory.** All the baseline's rewrites outlasted the load and ended faster without it, which flatters their times.
The host was busy in the first runs. Each commit ran its own drill, so the gain includes what the drill has gained.

# What the fixes of 1.2.0 cost

We ran two workloads on one machine of 32 cores, with 1.1.0 (commit 1ae3293) and the mended code in turn, three times each. No run had a violation or an unanswered command.
The figures are in the order of the runs. The host held up the first pair of each workload the most.

| `rewrite-5m.json`, against commit c89741b | 1.1.0 | Mended |
|---|--:|--:|
| p50, in ms | 18.9, 17.5, 17.2 | 20.2, 18.7, 17.9 |
| p99 | 39.6, 32.1, 31.0 | 39.4, 35.2, 33.4 |
| p99 of writes in the worst five seconds | 129, 44, 40 | 50, 65, 52 |
| Longest wait | 258, 83, 73 | 102, 110, 92 |
| From submitting v3 to its activation, in s | 1.15, 0.87, 0.84 | 1.37, 1.38, 1.31 |
| The rewrite | 34.8, 34.2, 34.1 | 34.8, 34.7, 34.6 |

| `failover.json`, against commit 548f3f7 | 1.1.0 | Mended |
|---|--:|--:|
| p50, in ms | 65.5, 35.3, 32.2 | 44.9, 38.1, 35.6 |
| p99 | 418, 84, 80 | 137, 91, 86 |
| p99 of writes in the worst five seconds | 686, 284, 320 | 324, 348, 337 |
| The gap when the leader is killed | 561, 274, 338 | 610, 282, 373 |
| When its site is cut off | 611, 385, 458 | 565, 453, 502 |
| When it is paused | 657, 454, 507 | 523, 578, 510 |

In the quieter pairs, the mended code's p50 and p99 are 4 to 11% higher, its worst five seconds up to 46% higher, and an upgrade takes half a second longer to compile.
We did not split that by cause. The likely ones are that the log's files are no longer reused (a median save went from 0.36 to 0.54 ms), that one goroutine compiles, and that Lanterna's rules do more.
The last few fixes came after these runs.

Other costs are in each bug's entry, and those that an operator meets are in [the changelog](../CHANGELOG.md). The largest is in availability: after a machine dies in silence, a power cut waits for it until it is removed.

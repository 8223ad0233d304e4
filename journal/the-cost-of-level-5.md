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

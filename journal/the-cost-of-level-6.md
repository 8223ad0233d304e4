# What the fixes of level 6 cost

**The question.** The last release's fixes made calls dearer without anyone noticing until its end. So before any work on speed, we timed the new probation, the mended Lanterna, the sampled stages and the split of `machine` together.

**The method.** `go run ./cmd/drill workloads/rewrite-5m.json --json`, on c67cb472 and 98f38f42 alternately, on an otherwise idle virtual machine of 32 AMD EPYC cores. Each commit ran its own drill and its own Lanterna.
All six runs answered 6,000,000 commands, and every answer was right. None refused a command or held an election.

| Run | Commit | Whole-run p99 | The rewrite's worst window | The run's worst window | Floor | The rewrite | The cores' wait for their host |
|--:|---|--:|--:|--:|--:|--:|--:|
| 1 | c67cb472 | 42.5 ms | 57.6 ms | 64 ms | | 15.3 s | 94 s |
| 2 | 98f38f42 | 30.1 ms | 35.6 ms | 36 ms | 23 to 25 ms | 13.8 s | 5 s |
| 3 | c67cb472 | 30.0 ms | 34.2 ms | 42 ms | | 13.9 s | 4 s |
| 4 | 98f38f42 | 30.9 ms | 35.7 ms | 36 ms | 23 to 26 ms | 14.3 s | 18 s |
| 5 | c67cb472 | 34.3 ms | 44.4 ms | 56 ms | | 14.1 s | 9 s |
| 6 | 98f38f42 | 39.4 ms | 44.8 ms | 59 ms | 23 to 27 ms | 14.1 s | 9 s |

**The result.** The runs show neither a cost nor a gain: the ranges overlap, and the host disturbed the first. The drill's `replica_cores` was 2.28 to 2.38 for both commits.
The rewrite's worst window is at least 9 ms over the floor in the quiet runs. Diameter and saturation were not timed.

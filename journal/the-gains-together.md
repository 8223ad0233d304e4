# The gains together

[Drafts](drafts.md), [lean modules](lean-modules.md), [one way in](one-way-in.md), [cheaper batches](the-cost-of-a-batch.md) and [the sweep's pace](the-sweeps-pace.md) were each measured apart, mostly on a busy machine.
These runs have them all, on a virtual machine of 32 cores that ran nothing else. They took turns with release 1.2.0 (27c786c7), each under its own drill and client.
Every answer and every final account matched the model. A star marks a run in which the host kept our cores waiting for over 15 s in all.

## A rewrite at 60,000 commands a second

`drill workloads/rewrite-5m.json`, at 6a62fa92. Each control followed its run.

| | 1.2.0 | Now | Control |
|---|---|---|---|
| Worst window, ms | 208\*, 61, 78 | 43, 119, 44 | 32, 38, 43 |
| p99, ms | 67\*, 35, 34 | 34, 56, 33 | 30, 31, 31 |
| Slowest command, ms | 693\*, 116, 135 | 68, 158, 73 | 58, 71, 92 |
| Price change, s | 1.87\*, 1.41, 1.37 | 0.78, 0.88, 0.78 | |
| Rewrite, s | 34.9\*, 34.7, 34.5 | 15.6, 14.4, 14.8 | |
| Cores of all replicas | 17.3\*, 17.1, 16.9 | 15.6, 14.9, 15.1 | 14.5, 14.4, 14.4 |
| Cores of the drill | 5.5 | 5.2 to 5.3 | 5.2 to 5.3 |
| A replica's memory, GiB | 3.2\*, 3.4, 3.2 | 3.6, 3.7, 3.5 | 3.0, 3.0, 3.1 |

The window of the activation is no longer the worst. In all three runs, that is now the sweep's last, from 30 to 35 s. So the aim of 1.2 times the control is met once in three.
The second run also had 113 ms ten seconds after its rewrite. Neither the host's waits nor the load's lateness explain it, and we have not traced it.

## Saturation

`drill workloads/saturate-5m.json --rate-scale 1.5`, at 63b655e2, before the reviews' changes. Thousands of answers a second, from 10 to 20 s:

| 1.2.0 | Now |
|---|---|
| 109\*, 187, 197 | 224\*, 275, 264 |

That is 1.41 times, against an aim of 1.75. The replicas and the drill share the cores, so here only processor time counts, and using more cores gains nothing.
The least served client got 0.53, 0.60 and 0.42 of the mean. A fifth of a backlogged state machine's time is spinning, which is [the first thing to try](reviews/block-engine.md).

## The state machine alone, and light load

`BenchmarkMachine`, at dd12aa75, with 30 million accounts on 16 workers, at level 3, over a whole rewrite. Chains and digests were equal in all six runs. Then `drill workloads/trickle.json`, at 2a6ac75f.

| | 1.2.0 | Now |
|---|---|---|
| Thousands of calls a second | 202\*, 216, 281 | 807, 752, 977 |
| Processor µs a call, with the sweep | 16.0\*, 14.1, 12.2 | 18.8, 20.0, 15.8 |
| A follower's cores at 1,000 commands a second | 0.66, 0.65, 0.67 | 0.47, 0.40, 0.42 |

The rate is 3.7 times as high, for a third more processor time a call. But 1.2.0 ran far below the 410,000 that another benchmark gave it, and against that the gain is twofold. The follower misses its aim of a third.

## A hundred million accounts

`drill workloads/national.json --voters 1 --shared-cores 16`, at bc70acdc, once\*. Release 1.2.0 cannot hold it.

- All 76.5 million commands were answered, and none was refused. The records were rewritten in 106 s, through the whole surge, in 40.6 GiB.
- At 300,000 a second the windows had a p99 of 52 to 196 ms before the surge, and 32 to 51 ms after it. The aim is 50.
- In the surge to 600,000, windows answered 479,000 to 741,000 a second, and the slowest command took 1.8 s. The aims are 2% and 500 ms.
- **The drill failed the run,** for an alarm of three seconds that the disk was slow to sync. It came after the load, while the drill read its history from the same disk. We have not traced it.
- A restart was not measured. Later, [the least gap](the-cost-of-a-message.md) was limited to replicas that are short of cores, which bears on these waits.

# Waits by stage

**The problem.** A slow window had no cause on record. `rulebook_wait_seconds` gave the whole wait, the lanes' timers gave the length of jobs but not what waited behind them, and `held up` is logged only beyond 40 ms.
To find which part of a wait grows under background work, we needed a throwaway build that stamped each command at eleven places, in a file for each process, and joined the files afterwards. An operator has no such build.

**The decision.** Each replica times a sample of its own calls through [six stages](../docs/monitoring.md#where-calls-wait), which add up to the whole wait there. The drill reads them at the edge of each window.

| Option | Verdict |
|---|---|
| Stamps that travel in parcels and batches | They would split `order` into the way there, the leader's queue and the way back. But that is a new format, and needs clocks that agree. The leader's own `order` has no distance in it, which gives much the same |
| Timing each batch or parcel | No sampling is needed, but a stall makes one large parcel where calm makes fifty, so it would all but vanish from the histogram |
| One bundle in 64 | The same bias, since clients send larger bundles when waits are long |
| **One call in 64** | A bundle is timed with a chance that follows its size, and a large one counts several times |

The sample is drawn in `node`, and a bundle carries its own timeline. So the replica's decisions use no randomness, and the simulator times nothing.

**The cost** is 24 to 28 ns for a bundle of one call, in three runs of `BenchmarkTimingTheStages` on a busy machine. Executing a call takes microseconds. The effect on a whole cluster was not measured.
The first version passed the clock as a method value, which escaped to the heap for every bundle and took 111 ns. Its buckets also doubled, so that the round trip from the furthest site put `order` "within 64 ms" in calm and slow windows alike. They are now 4 ms wide from 8 to 32 ms.

**What it misses.** A call that waits in the socket of a stopped process has not arrived. So a stall shows in the calls that were already inside, and in the other replicas' `order` or `attest`.
The gap that replicas ask of clients is missed too. The drill's waits include both, so suspect them when a window is slow and no stage is.

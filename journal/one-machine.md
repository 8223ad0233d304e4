# Making it fast on one machine

**The problem.** Seven replicas, 1,000 clients and the network share 32 cores. [The baseline](baseline.md) collapsed there at 60,000
commands a second. That no longer happens, but **we still miss this column of [the targets](../docs/targets.md).**

All figures are from virtual machines with 32 AMD cores and nothing else to run. Their hosts took up to 7 cores away at times,
and that moved the waits more than most of our changes did.

## Where it stands, at 34684b1

`go run ./cmd/drill workloads/rewrite-5m.json`, **one run**, with no violation and no election:

| | Measured | Target |
|---|---|---|
| Worst-window p99 | 90 ms | 70 ms |
| Slowest command | 152 ms | 400 ms |
| Refused | 0 | 0 |
| Rewrite | 66.5 s | 50 s |
| Price change | 1.8 s | 1 s |
| A replica's memory, and disk | 3.0 GiB, 2.6 GiB | 4 GiB, 6 GiB |

The replicas used 17 cores and the drill 6. The generator's lag had a p99 of 15 ms. We did not run the control:
the last two windows, after the rewrite, had 42 and 55 ms, so it probably misses its 40.

**120,000 a second overloads this machine.** In one run of `failover.json` it answered about 110,000 a second, and the longest waits grew to 55 s and more.
While the leader was paused for 5 s, it answered almost nothing. Both rewrites ended, and the replicas caught up once the load had stopped.
Our time limit ended the run while it checked, so its answers are unchecked and it has no gaps to report.

Against the baseline, alternately. The *short workload* is `rewrite-5m.json` with a million accounts, for 20 s, with v2 at 6 s and v3 at 10 s.
Here it ran at half its rate, which the baseline survives. No run had a refusal or a violation.

| | 81eb110 | 34684b1 |
|---|---|---|
| p50, ms | 36, 38, 33 | 21, 23, 21 |
| Worst-window p99, ms | 122, 91, 118 | 53, 69, 47 |
| Rewrite, s | 16.5, 16.2, 16.4 | 9.2, 10.5, 9.6 |
| Price change, s | 1.5, 1.2, 1.0 | 1.2, 1.2, 1.4 |
| Cores | 23, 22, 23 | 18, 19, 19 |

## What we tried

The short workload at 60,000 a second, one run each. Cores are those in use before the upgrades.

| | Cores | Taken by the host | Worst-window p99, ms | |
|---|---|---|---|---|
| As it was, under the profiler | all | 7.4 | 2,236 | |
| Each process told of its share of the cores (4 for a replica) | 20 | 3.6 | 133 | |
| Fewer wake-ups: the generator on a 1 ms beat, and commands do not wake a loop that waits to send | 25 | 0.9 | 178 | |
| Both | 20 | 0.1 | 94 | kept |
| Both, with a framed pipe in place of gRPC's stream (f90b21a) | 17.5 | 0.1 | 77 | removed |
| The pipe, 8 cores a replica, and longer gaps between batches | 17 | 1.1 | 181 | |

The pipe saved about a tenth of the processor time at 60,000, and did not rescue 120,000. It needed a second connection, and so a handshake
at every failover, which the standby connections exist to avoid. A client test failed on that too.

Pinning replicas to cores (245 ms) and slower snapshots (216) were no better than their control (229), but the host took 2 to 5 cores in those runs.
With the disks in memory and a calm host it was 78. With one worker in the machine, and with longer gaps, replicas used a quarter less, and the sweep fell far behind.

**Compiling** makes the worst window of a short run. With 100,000 accounts and the pipe, two runs of two upgrades each:

| | p99 of each upgrade's window, ms | Submitted to active, s | |
|---|---|---|---|
| Two goroutines | 98, 75, 60, 46 | 1.2 to 1.7 | |
| Two, on extra threads, with the collector put off | 46, 46, 53, 43 | 1.2 to 1.3 | kept |
| Four, likewise | 204, 73, 82, 77 | 0.95 to 1.1 | |

We chose the waits over the second.

## Wrong guesses, and what is left

We thought that gRPC's hand-offs were most of a command's cost. With them gone, the kernel's work for one small TCP write remained,
about 15 µs, and each command needs two. A client sends every 8 to 17 ms, so its commands cannot share one.

At 120,000 a second the seven replicas spend 7 cores on executing, and each one's lane is about 70% busy before any upgrade.
Converting on touch then fills it. That lane, and the packets, are the bottleneck.

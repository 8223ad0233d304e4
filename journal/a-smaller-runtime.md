# A smaller runtime

**The problem.** A price change has one second, and took 1.5 s on one machine and 1.08 s on seven. Most of that is loading the module, which took a second of processor time on every replica.

## Where the time went

Our first guess was that a few large functions, or our own metering, made some pass of the compiler superlinear. **Neither.** The largest function is 1% of the metered code,
and the profile is flat: allocating registers takes 37%, building and improving SSA 26%, lowering and encoding 16%, and our rewriting 10%. The host's collector takes under 2%. We already had the newest wazero.

So there had to be less code. Of Lanterna's 2.85 MB, once metered, 2.04 MB is the package `runtime`, and 0.39 MB the tariff.

## Letting the linker prove it

We had [declined to stub functions out](guest-speed.md#loading), since a host cannot tell which can be entered. But a *build* can close the ways in, and the linker then knows what is dead.
[`build`](../internal/build/runtime.go) gives the compiler an overlay, in which some forty functions of the runtime begin with a `return` or a `throw`. The host is unchanged, so a module from a plain `go build` runs as before, and replicas cannot differ.

| One after another | Metered code, MB | A load, s: least of seven, on busy cores |
|---|--:|--:|
| The whole runtime | 2.85 | 1.43 |
| No way to start the collector or the tracer, and no write barriers | 2.19 | not timed |
| No sweeper, scavenger, heap profile or tests at start | 1.90 | 0.85 |
| **No threads, C, collector's workers or dumps.** We kept about this | 1.75 | 0.75 |
| That, with write barriers again, and the next row's cut | 1.79 | 0.82 |
| No details printed before a fatal error | 1.69 | 0.83 |

Leaving out the runtime's own bounds checks made the module 2% smaller, and its load no quicker. Tracebacks, goroutines and timers stay, since rules use them.

| Old and new alternately | Before | After (1f4622c) |
|---|---|---|
| `BenchmarkLoad` on one core, s | 0.98, 0.98, 0.97 | 0.62, 0.60, 0.61 |
| The module, MB | 2.40 | 1.61 |
| A command, µs | 2.58, 2.73, 2.56 | 2.54, 2.58, 2.83 |
| A price change at 60,000 a second, with a million accounts on one machine, s | 1.86, 1.28, 1.33 | 1.00, 1.09, 0.97 |
| The p99 of its window, ms | 261, 52, 58 | 156, 330, 65 |
| Cores taken by the host | 0.3, 0.1, 0.0 | 0.7, 0.5, 0.2 |

**That is 38% less, and not the half that we wanted.** The windows follow the host, and show no gain.

**What it costs.** The cuts rest on our reading of one release, so they apply to Go 1.26 alone, and only if every function is found. Any other Go builds the whole runtime.
`runtime.GC` now does nothing. It used to take about all of a command's fuel.

**One reading was wrong.** We thought that nothing could sweep without a collection, but the runtime allocates before it has marked its sweep as done. The first module threw at its start.
So we ran Go's own tests of 42 packages under the cuts. All passed in 38. In `reflect`, `time`, `unique` and `sync` some failed or hung, and each that we looked at waits for garbage to be collected.
`TestAWholeRuntimeGivesTheSameResults` compares the two builds.

## The second in which seven compile

We logged waits every 100 ms, through four upgrades a run, with 300,000 accounts at 60,000 a second. On a quiet host, staging takes about 0.2 s, compiling 0.6 s, and votes and the activation 0.1 s.
Meanwhile a goroutine that sleeps is up to 10 ms late, and not 2, and the drill's are late too. So commands wait in the kernel's queues, and not in Go's.

| Runs in which the host took under a core | Submitted to active, s | Worst p99 of 100 ms, in ms |
|---|---|---|
| **Two compilers,** three runs | 0.84 to 0.92 | 47 to 67 |
| Three, once | 0.74 to 0.91 | 103 to 148 |
| One, once | 1.25 to 1.41 | 46 to 120 |
| One at a low priority, once | 1.26 to 1.33 | 48 to 51 |
| Two, with the collector left on, once | 0.80 to 1.07 | 49 to 91 |
| Two, metering on one goroutine and not four (47ddf9a, removed), three runs | 0.84 to 1.00 | 44 to 75 |
| That, with six chunks in flight and not three, three runs | 0.83 to 0.99 | 42 to 90 |

We changed none of these. When the host took 1.5 to 6 cores, the same upgrades took 1.1 to 5.3 s. Several compilers at a low priority might give both the time and the waits.
The engine starts its own goroutines, so that needs a process of its own, which we did not build.

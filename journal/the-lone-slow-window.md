# The lone slow window, and what else a rewrite's tail is made of

**The problem.** In two of six runs of `rewrite-5m.json`, [one window](the-gains-again.md) had 82 or 113 ms, ten seconds after the rewrite, on a quiet host. The rewrite's own windows had 38 ms, against the control's 31.

A trial build (79f56d85) noted every process's slow syncs, turns and stalls, and its collections, compilations, snapshots and flushes. A script set those beside the p99 of each tenth of a second, a *slice*.
It ran twelve times on two machines of 32 cores, with every answer checked.

## The lone window was an earlier build's

It came twice, each time in the sixth run on its machine, and at no fixed place in the run. All seven voters' syncs stood still together, for 60 and 50 ms, while none flushed or removed a file.
The second time we also watched `Dirty` in `/proc/meminfo`. It fell sharply in none of the first five runs, and every five seconds in the sixth:

| Seconds into the load | 21.7 | 26.8 | 31.9 | 37.1 | 47.3 | 52.4 |
|---|--:|--:|--:|--:|--:|--:|
| MiB that the kernel wrote back | 32 | 191 | 52 | 110 | 100 | 57 |
| Longest sync, ms | 17 | 50 | 19 | 39 | 35 | 21 |
| The slice's p99, ms | 41 | 86 | 43 | 64 | 63 | 47 |

Our machines set `vm.dirty_expire_centisecs` to ten minutes, and not the usual 30 s. Both times, the stalls came ten minutes after we had built the programs, which fills Go's caches.
A fixed series of runs puts that moment at about the same place each time, which made it look like ours. We infer that the two earlier windows were the same, but did not trace those.

So `drill run` now begins with a `sync`. It also writes its history back a MiB at a time, which would otherwise do the same to a longer run, or on a usual kernel. These short runs cannot show that second gain.

**Wrong guesses:** snapshots after the sweep, removing files, closing programs (under 1 ms), and the late compilation of whole modules. Slices with that last had a mean p99 of 27 to 31 ms in most runs, like those without.

## What was ours

| Cause | Change | Before | After |
|---|---|---|---|
| Every voter saves the same log, so all filled a table, changed files and flushed at the same moment, every 4 s. No quorum can hide that, even on separate disks | Each voter's tables have a size of their own, from 6 to 8 MiB | Slices with a flush: 5 to 8 ms over the median, and 6 to 13 in a sweep (seven runs) | 1 ms over it, and 0 to 1 (two runs) |
| Two voters are nearly always writing a snapshot. That takes cores from the sweep, and makes it take fresh memory | A turn that falls in a sweep is let pass, but never two in a row, and only if a restart would still take under 90 s | A sweep's median slice: 32 ms, and a rewrite of 14.0 s | 29 ms, and 11.5 s. One quiet pair, which the first change also helps a little |
| A worker keeps its core through a sweep's background work, while threads that carry commands wait for one | It yields after each partition | A sweep's mean slice, counting at most 40 ms: 36.7, 32.8, 29.8 | 34.5, 32.1, 29.5, switched on and off within the same runs |

Outside the sweep, the median slice has 28 ms. Three of the twelve runs waited over 300 s for their host, and are left out.

**The costs.** Smaller tables mean up to a third more flushes. A voter that lets a turn pass has up to one more period to replay, which is 20 s of log at 5 million accounts.
At 30 million no turn is let pass, so that change gains nothing at full size. One core has no workers to yield. We measured neither full size nor saturation.

## What gained nothing

| Trial | Result |
|---|---|
| Two more Go processors than cores | Worst windows in the rewrite of 41, 38 and 39 ms, against 58, 38 and 37, for 3% more processor time |
| No gap between a client's messages | The same. At this load the gap is nearly always zero |
| Time slices of 0.1 ms, [again](the-first-window.md) | 0.4 ms worse, and 1.7 and 0.7 better. Too little for a change to every thread |

**What is left.** A collection holds up one voter for 10 to 28 ms, and compiling brings several on at once. Two interpreted modules hold 116 of the 140 MB that it scans. Removing an old snapshot sometimes holds up every sync on its disk for 15 to 27 ms.

## The final code against its control

At 2835e1ac, on a third machine: `drill workloads/rewrite-5m.json --json`, with `duration_s` cut to 65. Each control (`--no-events`, cut to 45 s) came before its run.
No run had a violation, an election, a refusal or an unanswered command. We did not run 1.2.0 again, nor `midnight.json`.

| | Write p99 of each window, ms. The rewrite's first three are in bold | Price change, s | Rewrite, s | Waits for the host, s |
|---|---|--:|--:|--:|
| Control | 33, 39, 36, 68, 68, 92, 33, 32, 33 | | | 42 |
| Run | 34, 33, 46, 33, **58, 55, 40,** 35, 33, 31, 32, 31, 31 | 0.93 | 15.9 | 105 |
| Control | 32, 30, 30, 31, 60, 63, 65, 59, 31 | | | 6 |
| Run | 32, 30, 39, 60, **37, 33, 32,** 30, 29, 29, 30, 29, 29 | 0.83 | 15.1 | 4 |
| Control | 32, 30, 30, 31, 30, 30, 53, 61, 124 | | | 2 |
| Run | 31, 30, 31, 54, **67, 35, 31,** 28, 28, 30, 29, 29, 29 | 0.88 | 14.7 | 3 |

**This does not show 1.2 times the control.** The worst windows, of 58, 37 and 67 ms, are below the controls' only because those were disturbed.
Against a calm window's 30 to 32 ms, the one rewrite that no slow spell touched had about 1.2 times. No slow window followed any rewrite.

**Every run here had a slow spell of 10 to 20 s, which we have not traced,** also with no upgrade and on a quiet host.
The last two trial runs with the new tables and the history's write-back had none, and [an earlier machine's syncs](the-sweeps-stalls.md#together) had spells like these.
So we suspect this machine's disk, but have not ruled out a change of ours.

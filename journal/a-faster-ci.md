# A faster CI

## The problem

`.ci/run` took 48 to 57 minutes on 32 cores, and failed now and then. Twice that kept finished work from landing. It ran thirteen test steps in series, and each waited for its slowest package.
A sample of seven scripts made 40 Go builds and 143 compilations of the same few modules. The race pass built its replicas without the race detector. The simulator ran at format level 1, which no user runs.

## What we did

| Change | What it gains |
|---|---|
| Tests share programs, modules and wazero's machine code, through `internal/proof/cache` | In a prototype, those seven scripts went from 263 processor-seconds to 123 with an empty cache, and 94 with a warm one |
| The simulator's planted bugs are all built into one program, and chosen by name | About 14 processor-seconds for each of 117 bugs, by estimate, became 360 for all 121 |
| Steps run side by side, in lanes | The wall time is near the processor time divided by the cores. This was not measured by itself |

The cache holds machine code that nothing checks, so a lint test keeps it out of the product, the drills and the compiler's own tests. The scripts' programs get it through the build tag `cached`.
We chose that over an environment variable in the product, which would have let a setting load native code into a replica.

There are three kinds of work, and each has its own cores:

- **Drills** hold real clusters to real time. Two lanes of six cores run them, one package at a time, with nothing beside them. They have the tag `drills`, so that the plain test command passes on a small machine.
- **Tests with real processes** mostly wait. They get 14 cores, and the scripts of all packages share one queue of 32. That is as many for each core as before, so it is no easing.
- **Searches, linters and emulation** only compute. They get six cores, and at the lowest priority whatever the processes leave.

## The first whole run

It had 30 cores and an empty build cache, and passed in 1,116 s. It took 24,400 processor-seconds.

| Step | Seconds | Processor-seconds |
|---|--:|--:|
| Building | 57 | 924 |
| The race detector, without the simulator | 472 | 6,441 |
| The simulator's long searches | 448 | 3,620 |
| `go test ./...` | 349 | 2,945 |
| The simulator under the race detector, in two steps | 509 | 2,090 |
| Scripts whose replicas have the race detector | 177 | 1,765 |
| Drills, plain and with the race detector | 580 | 3,066 |
| Long scripts | 454 | 1,002 |
| vet and staticcheck | 198 | 980 |
| The rest | | 1,590 |

The scripts with racing replicas ran last and alone, so they now follow the drills on those cores. The searches take three times the 1,220 processor-seconds that they need on four cores of their own; we did not find out why.
On two cores, from empty caches, `go test ./...` passed in 27 minutes.

## What went wrong

- The cache needs a folder, and two verbs of the scripts started programs with no environment. Those panicked, and every script that polled a program waited out its two minutes.
- The first runner lost steps from its report, since `tee` truncated the file. It now counts the steps that ended against those in the script.
- A review found that no step ran Lanterna's planted bugs, that a pattern which matched no test passed, and that a shallow clone skipped every test of an earlier release. Steps now find tagged tests by their tag, and the other two fail.
- `TestScenarios` failed once under the race detector, on a machine that kept only the end of the output. So the report now ends with the start of each failure.
  The test passed 35 runs by itself, and we wrongly suspected its workers. The shared cache knows a host module by its address, and let an empty one's be used again (579a1ae1). That takes an earlier test which leaves one behind.
  With that trigger amplified, it failed 9 times of 9 before the remedy, and 0 of 8 after.

## Fewer racing scripts at once

`grow-and-shrink` once ran out of its two minutes in a rehearsal, while fifteen scripts with racing replicas shared twelve cores. Its start had taken 78 s, against 10 s alone.
That feeds on itself: the load goes on meanwhile, so the rehearsal has more calls to replay, up to its 50,000, and less of a core for each.
Alone on four cores, with that many calls, the replay took 40 s and the upgrade ended. Four copies on three cores did not even compile the rules in time. We did not catch the starved rehearsal itself again, so that it was slow and not stuck is inferred.
That step now runs five scripts at a time. No script or limit changed.

The simulator under the race detector needs about 4,000 processor-seconds, and has the lowest priority. It took 1,100 to 1,330 s in CI alone, and twice met go test's 30 minutes beside other work, while its tests were still advancing.
So the steps of that lane now have 60 minutes. They run in simulated time, and none of their own limits changed.

## The detector only where goroutines meet

By release 1.4.0 CI took 22 to 25 minutes, and the README's test command an hour on two cores. These figures come from a machine that did other work too, so they are high.

| Change | What it gains |
|---|---|
| The simulator runs a few seeds and stories under the detector, since a simulated cluster has one goroutine | About 4,000 processor-seconds became under 200 |
| With `-short`, scripts run only under the detector, and only those that run product code in the test's own process | About 200 scripts no longer run a second time. Not measured by itself |
| The README's command takes `-short`, and CI runs it beside the full tests | The tests themselves took 1,576 processor-seconds with the whole simulator's short form and the manuals' walk-throughs, which were 630 of that and are now left to the full run |
| The checks that only compute run on every core, in the scheduler's idle class | The drills' twelve cores were half idle. Drills had passed at a load average of 200, so we expect no harm to them |

On two cores and from empty caches, beside a run of CI, the README's command passed in 17 minutes and 39 seconds. The aim was 15.
A whole run of CI, with a warm build cache and the machine to itself, took 1,399 s. So it is no quicker than before, with more to check. The step `race` took 884 s of that, and 15,100 processor-seconds.

Every seed, limit and assertion still runs without the detector. [A review](reviews/changed-for-1.5.0.md) put back three verbs and two of the simulator's tests that we had wrongly left out.

Our wrong guess was that scripts were most of the step `race`. Without them it still took over 1,000 s, and 17,800 processor-seconds. Nearly half of that was package `machine`, and above all one new search of the probation:
that package interprets its modules in a short run, to spare the compiler, and that search makes very many calls. It now compiles them. Packages that instrument or replay modules still take five to ten minutes each under the detector, and are the next thing to cut.

## Rewriting each module once

Before release 1.5.0 a whole run took 2,145 s and 46,700 processor-seconds, on a machine that did much other work. The step `race` was 15,700 of them, and `tests` 9,500.
We sampled the stacks of `race` as it ran. We had guessed that wazero's compiler was the cost, but the cache already spares most of that.
The cost was the meter, which runs before the cache can be asked. Each replica of a test rewrote the same module three times: plain, with detours, and lean. Loading modules took more than half of the time in `archive`, `client`, `cli` and the gateways.

| Change | Package | Processor-seconds with `-race -short`, before | After |
|---|---|--:|--:|
| Tests that use `servertest` keep each rewritten form, by `meter.KeepRewrites` | `archive` | 2,481 | 512 |
| | `server` | 2,500 | about 890, summed over four processes |
| | `client` | 752 | 270 |
| | `cli` | 293 | 66 |
| | `chf` | 187 | 55 |
| | `gy/gateway` | 123 | 49 |
| | `cli/batch` | 75 | 26 |
| Under the detector, the machine's tests compile their modules and do not interpret them | `machine` | 969 | about 650, summed over seven processes |
| With `-short`, the tariff's searches try fewer seeds, and three tests that fill accounts with thousands of calls are skipped | `tariff` | 525 | 307 |

Each figure is of one run. Those before come from inside CI, and those after from beside it, so they are rough.
Without the detector, the short tests of `archive` went from 175 processor-seconds to 73, and the tariff's from 76 to 53. The README's command gains that too, but we did not time it again on two cores.
The full run keeps every seed. The tests of the sandbox and the meter still rewrite every module afresh, with the detector too.

We also tried to build the meter and wazero's compiler without the detector, by `-gcflags`. We left that out before we had a sound figure, since both run on several goroutines.

CI will still take more than 15 minutes, and these stand in the way:

- The drills took 988 s in real time, and the scripts with racing replicas, which follow them, took 496 s.
- Those scripts cost 3,400 processor-seconds. Their replicas are processes of their own, as in all scripts, so each still rewrites its modules. Keeping the forms on disk would spare that, under a name that covers the meter's source.
- wazero validates a module before it asks its cache. That is now a third of `archive` under the detector.
- The long searches take 3,400 processor-seconds at the lowest priority, so they end last.

## What is left

Tests with real processes still depend on real time through their limits: two minutes for a condition, and the cluster's own timeouts. A machine that is starved enough fails them.
We have not moved the lease and transport tests to `testing/synctest`, nor replaced the accidental stress of a busy machine with seeded pauses.

# A guided build for releases

**The problem.** Go can inline and devirtualise by a profile, and [earlier trials](workers-on-shared-cores.md#a-profile-guided-build) gave 5 to 8% of a call.
But a guided build compiles every package again, the standard library too, and shares nothing with Go's cache of ordinary builds. Two took 6 and 8 processor-minutes on a busy machine.

| Where the profile lies | Verdict |
|---|---|
| `cmd/rulebook/default.pgo`, which Go finds by itself | Every build would be guided. CI would compile everything again for each of the program's variants, with and without the race detector and the fault hooks, and so would a first demonstration |
| The same, with `-pgo=off` in the tests | Each new place that builds the program would have to remember it, and the demonstration would still wait |
| **`packaging/release.pgo`, which only a release's build names** | Chosen. CI builds what it did before |

So `go install` and the drill give unguided programs, and our figures are of those unless they say otherwise. `packaging/check` runs all of CI on guided ones before a release.
It names the profile in `GOFLAGS`, which would have guided the rules' modules too, and changed their hashes. The build of rules now overrides that, as it does `-race`.

The profile merges three voters' under the demonstration's traffic, sent through the Go client, HTTP and Diameter in turn, so that no way in is compiled as cold.
The gateway is built by the same profile. It shares the runtime, TLS and the Go client with the replica, and one profile lets the two share compiled packages.

## What it gains

Both builds ran at once on one core of a busy machine, and read their own processor time. The profile came from the drill, and not from these benchmarks. Digests were equal.

| Three runs | Unguided | Guided |
|---|---|---|
| `BenchmarkMachine -workers 1 -level 6`, µs a steady call | 7.49, 7.74, 6.92 | 7.34, 7.43, 6.56 |
| The same in a rewrite | 9.18, 9.48, 9.30 | 9.09, 9.54, 9.02 |
| A call in the sandbox alone, ns | 2,800, 2,545, 2,563 | 2,683, 2,471, 2,562 |
| A conversion, ns | 1,535, 1,430, 1,429 | 1,534, 1,412, 1,435 |
| `BenchmarkLoad`, ms | 656, 648, 741 | 636, 627, 697 |

That is 2 to 5% of the state machine, where we had expected 6. It cannot touch the kernel, copying or the rules' own machine code, which are a third of the profile.

**A cluster does not show it.** Seven voters took 60,000 calls a second through a rewrite of a million accounts, on a separate quiet machine of 32 cores, in turns. Guided, they used 13.4, 13.6 and 13.7 cores, and unguided 13.3, 13.6 and 14.0.
The worst windows were 42, 31 and 30 ms, against 31 each time, and the host took cores around the first. Every answer was right. We keep the profile, since it costs only a release's build, and the state machine is most of the time at saturation, which we did not measure.

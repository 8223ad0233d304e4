# The test kit accepted upgrades that a plan would block

**Found by** a comparison of the kit with `rulebook upgrade`, by a model.

**How it showed.** A test passed with a conversion that changes a total, or rules that decline every call. The same upgrade was then blocked in the cluster.

**Cause.** The kit sent only the activation.

**Fix.** It remembers the test's calls as a replica does, and runs the same rehearsal and judgement. So it keeps old rows unasked too. `Force` stands for `--force`. It does not judge speed, since a test's calls have no rate.

**Tests.** `rehearse_test.go` in `sdk/sdktest`.

**Cost.** A test that upgrades to faulty rules on purpose, or drops a method that it has called, needs `Force`. Each upgrade replays the test's calls, and runs its timers 35 days ahead.

An independent test, by a model, then found that the kit's repair shed old rows which the command's keeps. It now keeps them too, and `NoKeepOld` and `Discard` stand for those flags.

# A valid module of 3 KB halted every replica, and one of 41 KB took 1.6 GB to compile

**How it showed.** A recursive function held 1,000 calls that each passed and returned 128 values. Its first command overflowed the engine's stack before the meter's, which halts the replica. With 20,000 such calls, loading took 1,603 MiB.

**Who found it.** An independent review of release 1.1.0.

**Cause.** The compiler gives each value a stack slot of its own, and the meter counted neither a call's results nor the values that are made where branches meet.

**Fix.** The meter now estimates both for each function. It marks a module if one has over a million values, or over 96 for each unit of stack that it is charged, which keeps the real stack under 37 MB of the engine's 50.
The highest that we saw was 32 among the Go modules of the tests, and 38 in one of 6 MB that links much of the standard library.
The count where branches meet errs high: two modules that we wrote to exceed it did not overflow the engine, and nor did eight below it. Charging more stack instead would have changed where existing modules overflow.
A voter refuses a marked module in its vote, before compiling it, and so do `init`, `build`, `upgrade` and `sdktest`. Votes are logged, so this protects every level and changes no replay.
A replica still loads a marked module that is a version already. One that an earlier release let in can therefore still halt it, and should be replaced.

**Test.** `TestRecursionWithWideFramesFailsOneCommand` and `TestASmallModuleCompilesInLittleMemory` failed before the fix. The first now accepts only a refusal, and not for its control, where it used to skip on any error.
`TestAModuleWithHugeFramesIsScreenedOut` holds the count of branches that meet, and that a version still loads. `TestVotersScreenAModule` holds the vote, and fails without it.

**Cost.** Each replica meters a staged module twice, once to screen it and once to compile it. Screening Lanterna took 0.17 s on a busy host.

**Attack.** An independent reviewer searched nine shapes of calls, blocks, loops and branches with 128 values for the largest module that is accepted, and ran each compiled. All met the meter's limit on the stack first. The most memory was about 0.5 GiB, and the longest compile 13 s, for 5,683 wide loops.
A marked module that was a version already did still halt the replica, with no way out. It is now interpreted, which gives the same results, far more slowly (not measured). `TestAVersionWithWideFramesFailsOneCommand` halted before that.
A second reviewer read that change, and found no fault. Nothing tells an operator that a version is interpreted.

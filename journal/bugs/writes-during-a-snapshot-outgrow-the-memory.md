# Overwrites during a snapshot took a replica beyond its memory

**Who found it.** An independent test of memory, by a model. A review of the design found the second half.

**How it showed.** A replica that saw 4 GiB held 2.1 GiB of large records. With 15,000 overwrites a second it reached 4,654 MiB during a routine snapshot.
And while a backup waited, snapshots that a sweep overtook were begun and given up back to back, whereas one that a short disk needed waited for the sweep's end.

**Cause.** A snapshot hurried, and was given up, only for what a *sweep* had replaced.

**Fix.** A view also counts the pages that commands take for its sake. Beyond a twelfth of the state they hasten the snapshot, like a sweep's. By our arithmetic the national carrier's load stays just below that.
Calls never end, so giving up would let the log fill the disk. At the bound the replica instead executes nothing until the snapshot has gained, and gives it up only after five seconds without a gain. It does the same for a sweep, if a backup or a short disk needs the snapshot.

**Tests.** `TestAViewKnowsWhatOverwritesCostInMemory`, `TestCommandsWaitForASnapshotThatTheyOvertakeUnlessItHangs` and `TestASnapshotThatABackupAwaitsIsNotGivenUpForASweep`, which fail without the fix. The first case, run again, peaked at 3,469 MiB.

**Cost.** One atomic addition for each page that is taken during a snapshot, which was not measured. A voter whose disk is slower than its writes lags during its snapshot.

**Elsewhere.** A rehearsal's view is bounded only by its sample of 2 GiB. Three rehearsals of a rewrite, under the same load, took about 3 s each, and the peak stayed under 3,300 MiB. We did not try a slow conversion.

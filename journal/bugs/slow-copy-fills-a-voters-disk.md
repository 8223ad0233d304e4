# A slow copy of a snapshot let the log fill a voter's disk

**How it showed.** An independent tester of [the fix for slow copies](slow-copies-are-cut-off-for-ever.md) ran a slow `export` from a tight disk. A snapshot was put off at 1,031 MiB free, calls came at 30 MB/s, and the voter halted with a full disk.

**Cause.** The free space was looked at only once in each turn, and no log is trimmed while snapshots are put off.

**Fix.** From the moment that a replaced file is in the way of a new one, the free space is checked every second, and below 1 GiB the file is removed. A snapshot that was put off is due as soon as that file has gone, without waiting for its turn.

**Test.** `TestASlowCopyIsCutOffAsSoonAsTheLogNeedsTheRoom`, which fails without the fix. `TestASnapshotThatWasPutOffDoesNotWaitForItsTurn` fails without its second half.

**Cost.** On a disk that never has 1 GiB free, a copy that is overtaken by a second snapshot gets one more second, and not a minute. The 1 GiB must still hold what is logged while that snapshot is written.

**Attack.** Another independent tester reran the finder's script once on real processes, and it passed. The rest was only read: a copy that has stalled is not cut off between turns.

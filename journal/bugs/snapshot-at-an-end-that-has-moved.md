# An archiver saved a snapshot where the log had ended long before

**Found by** CI, in which `TestSlowSnapshotsDoNotLeaveTheKeeperFurtherAndFurtherBehind` failed under the race detector. With ten copies on two cores it failed 4 times of 19.

**How it showed.** The log had reached index 9, and the keeper began a snapshot of index 2. Nothing was lost, but a large state's snapshot takes minutes, and the keeper fell that much further behind.

**Cause.** It saves a snapshot at the log's end, and only rarely on the way. After one on the way, it still took the end to be where it had been when it set out. The test met that only if the archive had two segments by then.

**Fix.** It looks again where the log ends after each snapshot.

**Test.** `TestASnapshotOnTheWayIsNotFollowedByOneOfAnEndThatHasMoved` always fails without the fix. The first test is unchanged.

**Cost.** None.

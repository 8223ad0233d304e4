# An absent archiver stopped a cluster on small disks, and left a gap on large ones

**Who found it.** An independent test of the limits, and a review of the design, both by models.

**How it showed.** With 300 MiB a voter and the archiver killed, every call got `disk_full` after about 7,650. By the code, a large disk dropped the same log after 4 GiB with room to spare, and one small voter among large ones kept it until it halted.

**Cause.** Two places decided what to keep for an archive. One never dropped its log, and the other always did at 4 GiB. Neither made room for it beforehand.

**Fix.** `Trimmer.keepForArchives` decides for both.

- The promised 4 GiB count in a voter's need once an archive holds anything, and no archive begins unless they fit every voter that serves.
- Beyond them, the log stays until it and two snapshots take 90% of the room.
- If other files take the promised room, calls are still refused before a gap is made, since a gap is for good. But a voter gives way once another with plenty of room has held the same log for three seconds.
- A volume under 5 GiB promises nothing. It may have an archive from release 1.3.0. It holds calls back for an archiver that advances, and gives way to them after 30 s without progress.

**Tests.** `TestAnAbsentArchiverStopsNoCall`, `TestOneShortDiskLeavesAnArchivesLogToTheOthers`, `TestAnAbsentArchiversLogStaysWhileThereIsRoomToSpare` at the advised sizes, and `TestOnlyANewArchiveNeedsRoomOnTheVoters`. Each fails without its part.
`TestShortDisksKeepTheLogThatAnArchiveLacks` keeps its assertions, on a volume that can make the promise and that other files crowd.

**Cost.** An archive needs volumes of 5 GiB. One that is abandoned and not retired lets the log take most of each volume, until it gets its gap.

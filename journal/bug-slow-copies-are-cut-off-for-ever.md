# A copy of a snapshot was cut off although it was getting on

**How it showed.** A voter with an empty disk, behind a link of 8 Mbit/s, never got its snapshot of 107 MB: each fetch broke off, and began again from nothing. A slow `export` failed in the same way.

**Cause.** The shelf had room for two files. So a third waited one minute for the readers of the first, whether or not they got on, and then removed it.

**Fix.** A replaced file stays for as long as it has been read within the last minute, and the disk has twice its size and 1 GiB free. New snapshots do not wait for it. Otherwise it is cut off as before, with a line in the log.
We did not have them wait longer: the log would grow meanwhile, and a caller could hold up every backup. A transfer also gave each chunk of 1 MiB ten seconds in all, which a link below 100 kB/s cannot meet. It now gives that to each 64 KiB.

**Test.** `TestOnlyAStallOrAFullDiskCutsOffTheReaderOfAnOldSnapshot` and `TestAChunkMayTakeLongerThanAStall`, which fail without their fixes, and `slow-copy.txtar`, among the long scripts.

**Cost.** Slow readers can hold old snapshots on the disk, in space that is spare. On a disk without that space, a copy still has only a minute and one or two periods.

**Attack.** An independent reviewer read the shelf for races between readers, removal and a crash, and found none. The case without room stays open, as `TestASlowCopyEndsOnADiskWithoutRoomForAThirdSnapshot`, which is expected to fail.
On such a disk either the copy or the next snapshot must give way. Letting the snapshot wait was not tried: the log would then fill the little space that is left, at the pace of the slowest reader.

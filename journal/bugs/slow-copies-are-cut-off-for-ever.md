# A copy of a snapshot was cut off although it was getting on

**How it showed.** A voter with an empty disk, behind a link of 8 Mbit/s, never got its snapshot of 107 MB: each fetch broke off, and began again from nothing. A slow `export` failed in the same way.

**Who found it.** An independent review of release 1.1.0.

**Cause.** The shelf had room for two files. So a third waited one minute for the readers of the first, whether or not they got on, and then removed it.

**Fix.** A replaced file stays for as long as it has been read within the last minute, and the disk has twice its size and 1 GiB free. New snapshots do not wait for it. Otherwise it is cut off as before, with a line in the log.
We did not have them wait longer: the log would grow meanwhile, and a caller could hold up every backup. A transfer also gave each chunk of 1 MiB ten seconds in all, which a link below 100 kB/s cannot meet. It now gives that to each 64 KiB.

**Test.** `TestOnlyAStallOrAFullDiskCutsOffTheReaderOfAnOldSnapshot` and `TestAChunkMayTakeLongerThanAStall`, which fail without their fixes, and `slow-copy.txtar`, among the long scripts.

**Cost.** Slow readers can hold old snapshots on the disk, in space that is spare.

**Attack.** An independent reviewer read the shelf for races between readers, removal and a crash, and found none.

**Without room for a third.** Either the copy or the next snapshot must give way. The snapshot now does, while the copy gets on and 1 GiB is free: it fails after its minute, raises the usual alarm, and is tried at its next turn.
It does not wait, since its view of the state would hold ever more memory. A backup meanwhile turns to another replica. The log grows, and at 1 GiB free the copy is cut off, since the replica matters more.
A slow reader can thus put off the snapshots of a tight disk until it is revoked. `TestASlowCopyEndsOnADiskWithoutRoomForAThirdSnapshot` failed before, and now expects the third snapshot to be put off. `TestASlowCopyGivesWayBeforeTheLogFillsTheDisk` holds the limit.

**Attack.** An independent tester ran a slow `export` from a real voter with a tight disk, and found that putting off the snapshot [let the log fill it](slow-copy-fills-a-voters-disk.md).

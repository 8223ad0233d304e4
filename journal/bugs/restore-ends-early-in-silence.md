# A restore left out the whole log if the archive's folder vanished while it loaded

**How it showed.** The folder was unmounted after the snapshot had been opened. The restore ended at the snapshot's index, with no error.

**Who found it.** An independent review of release 1.1.0.

**Cause.** A folder that does not exist lists as empty, and only the reading of a segment asked whether the archive was still there.

**Fix.** `Archive.list` asks that at the end of every listing. The listings of snapshots, of the log's end and of `verify`'s missing segments had the same mistake, and so did the opening of a snapshot. Those of `prune` are left, since an empty list removes nothing.

**Test.** `TestARestoreFailsIfTheArchiveVanishesUnderIt` failed without the fix.

**Cost.** One more request for each listing.

**Attack.** An independent reviewer found that a reader noticed only an archive that had vanished, and not another in its place. The same check now compares the cluster and the id. It is [tested with an archiver](archiver-follows-a-swapped-disk.md), and not with a restore.

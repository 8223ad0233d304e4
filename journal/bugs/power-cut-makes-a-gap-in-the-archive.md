# Replicas forgot an archive at a restart, and an unmounted one was begun again

**How it showed.** Two ways led to a gap. In `power-cut-makes-a-gap-in-the-archive`, the voter restarted while the store was down, and kept only its usual 320 MiB of log. In `unmounted-archive-is-begun-again`, an archiver started on an empty mount point, and its progress was taken for the real archive's.

**Who found it.** An independent review of release 1.1.0. That release's documents had admitted some of it.

**Cause.** Replicas knew an archive only in memory, for an hour, and only by its path. An archiver made a manifest wherever there was none.

**Fix.** Each replica saves its archives in `archives.json`, at once for a new one and every ten seconds after that, and forgets one only at `rulebook archive --retire`, or when its reporter is revoked. A saved position may lie before the log's start, which would pass for too late, so a replica keeps all its log until an archiver has looked where the archive ends. The log of earlier boots counts towards the 4 GiB, by its folder's size. The manifest has a random id, which reports carry. An archiver waits for every replica to answer or fail, and begins nothing where one remembers an archive. It needs no flag, so the very first start on a missing mount cannot be told from a wanted one.

**Test.** `TestHeldLog` and `TestAFolderThatIsNotMountedAtTheStartIsNotBegunAgain` failed without the fix. The second now waits for the alarm, and not for five seconds, and also requires an empty mount point. `remembered.txtar` covers both faults at once, and retiring. `TestAnArchiveHoldsTheLogUntilItIsForgotten` required the forgetting, and now forbids it. No test fills the 4 GiB across a restart.

**Cost.** An archive that is merely stopped is now an alarm, and holds 4 GiB at each replica, until it is retired. One small synced write every ten seconds. The file, the id, the RPC and its fields are ignored by release 1.1.0, so they need no level.

**Attack.** An independent reviewer tried changing the disk under a running archiver, and found that it wrote into another archive and reported that as progress: see [that bug](archiver-follows-a-swapped-disk.md). A unit test also showed that an archive which a 1.1.0 archiver had reported on was remembered twice once that archiver was upgraded, so that the first entry held the log and an alarm until it was retired. An empty id now matches any, and an archive that has none is reported as `none` (`TestAnArchiveIsTheSameOnceItsArchiverIsUpgraded`). Real archivers of both releases took over each other's archives, and both binaries verified both. The counting of earlier boots' log was only read.

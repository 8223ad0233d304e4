# An archiver's own abandoned upload took the room of every later snapshot

**How it showed.** An independent tester of [the fix for two archivers](failing-archiver-deletes-the-others-snapshots.md) took the store away while a snapshot was read back. On a disk of the documented size, the archiver saved none after that. That fix brought it back, and release 1.1.0 removed such an upload no sooner.

**Cause.** A failed upload cleared only what had been there at the start.

**Fix.** It also clears the archiver's own earlier uploads.

**Test.** `TestAnArchiversOwnAbandonedUploadDoesNotStopTheNextSnapshot`, which fails without the fix.

**Cost.** None.

**Attack.** The finder read the fix, and found nothing. Its script passes on real processes, as does that of the killed archiver. The case of two archivers was not run again.

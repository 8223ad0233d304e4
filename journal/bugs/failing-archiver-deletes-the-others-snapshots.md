# An archiver that kept failing removed every upload of the other

**How it showed.** An independent tester of [the fix for abandoned uploads](killed-archiver-fills-its-disk.md), which caused it, ran two archivers, of which one could not upload. The other never saved a snapshot. No release has it.

**Cause.** Each failure removed all of `unchecked/`, and came more often than a snapshot takes to read back.

**Fix.** It removes only what was there when it began, and so only once.

**Test.** The end of `TestWhatAKilledArchiverLeftDoesNotStopTheNextSnapshot`.

**Cost.** None.

**Attack.** Another independent tester reran the finder's case on real processes, and it passed. But after the store had been away, [an archiver's own upload blocked every snapshot](own-abandoned-upload-blocks-every-snapshot.md).

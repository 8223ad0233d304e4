# A killed archiver's upload took the room of every later snapshot

**How it showed.** An independent tester of the operator's tools killed an archiver while it read a snapshot back, on a disk of the documented size. No snapshot was saved again, and so nothing was pruned.

**Cause.** Abandoned uploads were removed only after a snapshot had been saved.

**Fix.** An upload that fails removes those that were in `unchecked/` when its archiver began. An archiver that is told to stop removes its own.

**Test.** `TestWhatAKilledArchiverLeftDoesNotStopTheNextSnapshot`, which fails without the fix.

**Cost.** A second archiver may lose one upload that way, and repeat it. What is left by one that dies while the other runs goes only once a snapshot has been saved, or at a restart.

**Attack.** An independent tester ran two real archivers, and found that [one that kept failing removed the other's uploads](failing-archiver-deletes-the-others-snapshots.md). The finder's case passes on the present form.

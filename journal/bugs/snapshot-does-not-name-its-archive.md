# A restore used a snapshot that only its name tied to the archive

**Found by** a review of the documented limits, by a model.

**How it showed.** Where the log beside a snapshot was missing, another archive's file under a fitting name was restored, with a warning.

**Cause.** Nothing inside the file said whose it was.

**Fix.** An archiver writes the ids of its cluster and archive into the header. Where the log cannot place a snapshot, that decides. Earlier releases ignore the field, and their snapshots still get the warning.
Whoever can write to the store can write that too. Only signatures would stop a forger, and we have not built them.

**Test.** `TestASnapshotThatTheLogCannotPlaceIsJudgedByItsHeader`.

**Cost.** One more field in the header of an archived snapshot.

# A new archive began in a place that only a silent replica remembered

**Found by** a model's review of the documented limits.

**How it showed.** With the folder unmounted, and the one voter that knew of the archive down, an archiver began another there. Likewise a voter that missed `--retire` kept log for ever, and told the others to.

**Cause.** Each replica remembered the archives for itself.

**Fix.** From level 5 the state has [each archive and each retirement](../outlets.md). An archiver reads it before it begins one, and a replica forgets what it shows to be retired.

**Test.** `noted-in-the-state.txtar`.

**Cost.** Two commands when an archive begins. A retirement needs a majority, and no longer every replica.

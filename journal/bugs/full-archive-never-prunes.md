# An archive whose volume was full was never pruned, whatever its `--keep`

**Found by** an independent test of the archive, by a model.

**How it showed.** The operator restarted the archiver with a shorter `--keep`. Nothing was removed, and nothing more was archived.

**Cause.** It pruned only after saving a snapshot, for which there was no room.

**Fix.** It also prunes once it has loaded the store's newest snapshot, and has run a segment on that.

**Test.** `TestAShorterKeepPrunesWithoutANewSnapshot`.

**Cost.** A shorter `--keep` takes effect at the start, and not at the next snapshot.

# A slow backup replaced a newer one of the same name

**Found by** an independent test of the outlets, by a model.

**How it showed.** Two overlapping runs of `backup` with one name both succeeded, and the file held the older state.

**Cause.** The name was checked only at the start, and the file was published with a rename, which replaces.

**Fix.** `backup`, `export`, `salvage` and `bootstrap` publish with a hard link, which fails if the name is taken.

**Test.** `TestCreateLeavesAFileThatAppearedMeanwhile`.

**Cost.** None.

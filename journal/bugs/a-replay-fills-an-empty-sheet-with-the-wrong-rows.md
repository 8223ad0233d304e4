# A replay filled an empty sheet with the wrong rows

**How it showed.** An independent test (a model) found it. The first rows of a sheet were the mistake, and `--under-version 1` said that no refund was due.

**Cause.** A sheet without rows took those of the replaced version, even in a module that had really run without any.

**Fix.** A module from the archive keeps its sheets. With `--under`, the replay names the sheets that keep the replaced rows. It warns if the result is the replaced module itself.

**Test.** `empty-sheet.txtar`.

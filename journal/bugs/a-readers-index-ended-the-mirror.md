# A reader's index and one call ended the mirror

**Found by** an independent test (a model).

**How it showed.** An index on `args ->> ...` failed for a string with a NUL. The mirror exited at every start, with an error that named nothing.

**Cause.** Errors of data counted as lasting, and PostgreSQL's detail was dropped.

**Fix.** Once PostgreSQL has refused a NUL, the mirror writes each as `\uFFFD`. Nothing else is escaped in capitals, so no text is lost, and a database with no such index keeps the export's JSON.
For a value that is too long or a cast that fails, it waits, and logs the detail, the added indexes and a form of index that takes any row. Leaving such arguments out would make readers' sums wrong in silence, and we would not drop someone's index unasked.

**Test.** `readers.txtar`.

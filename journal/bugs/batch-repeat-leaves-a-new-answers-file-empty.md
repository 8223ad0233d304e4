# A repeated batch left a new file of answers empty

**Found by** an independent test of the clients, by a model.

**How it showed.** A file that had run was repeated with `--answers`, as the command advises. The file stayed empty, and the report said that no answer was missing.

**Cause.** Answers were recalled, and the missing ones counted, only for a file that existed already.

**Fix.** A new regular file is treated as an empty one.

**Test.** `batch-new-answers.txtar`.

**Cost.** None.

# A row that an earlier upgrade kept left a record stuck for good

**Who found it.** An independent test of timers, jobs and conversions, by a model.

**How it showed.** An account of 36,000 bytes had a kept row of 30,000. A repair without `--keep-old` did not free it, and the migration kept the row from being dropped.

**Cause.** A repair shed only the rows that the running migration keeps.

**Fix.** From level 5 it goes on to those of earlier migrations, the oldest first, until the key fits. A plain upgrade still sheds none, so nothing is lost unasked.

**Test.** `keep-old-x-size.txt`.

**Cost.** None.

# A row that an earlier upgrade kept left a record stuck for good

**Who found it.** An independent test of timers, jobs and conversions, by a model.

**How it showed.** An account of 36,000 bytes had a kept row of 30,000. A repair without `--keep-old` did not free it, and the migration kept the row from being dropped.

**Cause.** A repair shed only the rows that the running migration keeps.

**Fix.** From level 5 kept rows [take none of a key's room](old-rows-take-a-keys-room.md). A first fix had a repair shed those of earlier migrations too, which lost them.

**Test.** `keep-old-x-size.txt`.

**Cost.** None.

# Once a job began or the shadow was full, one caller could roll back a sound version

**Found by** the model that built [the shadow](../a-shadow-for-probation.md), as its cost. No release had it.

**How it showed.** After 100,000 writes of a probation, or a job, 101 charges of a plan that no version can price rolled back the new prices.

**Cause.** A failure counted unless the shadow could clear it. A shadow that had missed any write could clear only the calls that fail on blank rows.

**Fix.** A failure that the proven rules share counts only on the shadow's evidence. A key whose write it misses leaves it, and its entries go through each job as that begins. It holds about 4 MiB at most, which the guards of disks and memory now count.

**Tests.** `TestAnOldFlawIsExcusedThoughTheShadowIsNotWhole`, `TestASpoiltRowCountsAfterAJob` and `TestTheGuardsCountAProbationsShadow`.

**Cost.** Rows that a job spoils no longer fail a probation. A rollback would neither have stopped that job nor mended them.

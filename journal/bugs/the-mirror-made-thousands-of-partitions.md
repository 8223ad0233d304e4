# The mirror made thousands of partitions

**Found by** an independent test (a model).

**How it showed.** Imported timers from two years stopped it for good. So did a restart with seven months of history, with "out of shared memory".

**Cause.** Each hour had a partition, however old or however long `--keep` was. Old ones were dropped between their making and their use, and a statement locks them all.

**Fix.** A partition is as wide as it takes for 168 to cover what is kept. Rows that are too old already share one, which is not dropped while they are written. If `--keep` is lowered, the old rows of a wide partition are deleted.

**Test.** `old-timers.txtar` and `TestPartitionsAreFewAndFitBetweenThoseOfBefore`.

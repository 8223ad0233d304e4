# After a job or 100,000 writes, one caller could roll back a sound version

**Found by** the model that built [the shadow](../a-shadow-for-probation.md), as its cost. No release had it.

**How it showed.** After 100,000 writes of a probation, or a job, 101 charges of a plan that no version can price rolled back the new prices.

**Cause.** The shadow followed no job, and only so many writes. It could then clear only the calls that fail on blank rows.

**Fix.** Its entries go through each job as that begins, and it follows any number of writes. The guards of disks and memory now count it.

**Tests.** `TestAnOldFlawIsExcusedAfterAJobOrManyWrites` and `TestASpoiltRowCountsAfterAJob`.

**Cost.** Rows that a job spoils no longer fail a probation. A rollback would neither have stopped that job nor mended them.

**Beyond 32 MiB, and after the repair of a pass,** the same still happened. To excuse what the shadow lacks [was worse](sampled-shadow-gives-wrong-verdicts.md).
Such a failure is now *unclear*. It counts, but if most of a probation's failures are unclear, the version stays active, with an alarm, and a pass that it repaired is paused. The try on blank rows is gone.
At first all of them had to be, and an independent test, by a model, rolled back a version that had one failure of its own.
So one caller can raise that alarm, or roll back a version that has itself caused half of the failures. Rules that spoil mostly rows which the shadow lacks wait for an operator.
The tests are `TestAnOldFlawRollsNothingBackThoughTheShadowIsFull`, `TestAnOldFlawRollsNothingBackAfterTheRepairOfAJob`, `TestAFullShadowPassesNoSpoiltRow` and `unclear-failures.txtar`.

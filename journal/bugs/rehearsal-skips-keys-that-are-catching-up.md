# A rehearsal left out keys with many overdue timers

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After `timers pause`, a conversion that lost such a key's 5,000 was only `warned`, and `--yes` went ahead.

**Cause.** The scan settled each entry once, as one command would, and skipped it if more timers were due.

**Fix.** Before a conversion, its repair or a job, the scan runs all of them. A backlog that outlasts the rehearsal's ten minutes fails it.

**Test.** `TestAKeyThatIsCatchingUpIsConvertedAndCounted`.

**Cost.** Such a rehearsal takes as long as the backlog does.

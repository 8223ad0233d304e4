# Terms that were changed during a rollback were forgotten at the next upgrade

**Found by** an independent test of the fixes, by a model.

**How it showed.** No gateway with the right terms could restart, and one with the replaced terms could.

**Cause.** The rules of release 1.3.0 cannot store terms, so the record went stale.

**Fix.** A running gateway whose claims held under those rules stores its terms when it next can, within 30 s. So does one that starts, if the latest claim is its own and was made under those rules. If none has run for five minutes, the first needs `--new-terms` again. The read of the terms is now always declined, since a rehearsal blocked the return to rules that decline it.

**Test.** `TestTermsThatChangedDuringARollbackReplaceTheStoredOnesOnce` and `terms-after-a-rollback.txtar`.

**Cost.** Gateways go on claiming under all rules: four reads a minute.

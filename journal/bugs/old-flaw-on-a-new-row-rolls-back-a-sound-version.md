# One caller rolled back a sound version, with an old flaw on a row that only the new rules make

**Found by** an independent test of the probation, by a model, on real replicas.

**How it showed.** New rules lowered a price, and added a sound method that opens an account. A caller opened one, and sent 101 calls that panic under every version, with an account or without. The old price returned.

**Cause.** [The shadow](../a-shadow-for-probation.md) lacks such a row, so its failure there was taken to say nothing, and the call counted in full. That catches rules which open accounts that they cannot charge.

**Fix.** Such a failure is unclear: it fails the probation with an alarm, and by itself rolls nothing back. The two cases differ only in what the panics print, which is not replicated.
At first that held only if the old rules also panic without the row. Another independent test showed the rollback again with rules that decline an unknown account, so now it holds whatever they do.

**Test.** `TestAnOldFlawOnARowThatOnlyTheNewRulesMakeRollsNothingBack`.

**Cost.** Rules that open such accounts, in a way that the old rules lack, now wait for an operator.

# An override let a revoked caller back in

**Found by** an independent test of the documented limits, by a model.

**How it showed.** After `vouch`, and still after `rejoin`, the top-ups of a revoked caller ran.

**Cause.** A revocation lived only in the log, and a voter forgot any that the new history lacked.

**Fix.** The operator's folder notes each name, and `vouch` and `resolve` revoke those again once the cluster serves. One that was made with another operator's folder can still be lost, as can any in a restore. We tried having each voter order its saved names again, but then one voter's word revokes a name for good (`TestOneVotersWordRevokesNobodyForGood`).

**Test.** `lost-revocation.txtar`.

**Cost.** None.

# An override ran a revoked operator's upgrade, and a revoked caller's calls

**Found by** an independent test of [the earlier fix](override-from-another-folder-loses-a-revocation.md), by a model.

**How it showed.** After a `vouch` for disks from before two revocations, the caller wrote up to nine times, and the operator's overdue upgrade took effect.

**Cause.** The command revoked the names again only once the cluster served. Sending that sooner would not have been enough, since any command with the present time makes an overdue schedule run first.

**Fix.** `vouch` and `resolve` first give the names to every voter in reach, which saves them. A leader that has any orders nothing until it has executed its log. It then logs those that the state lacks, in a batch that keeps the logged time as it was.
They are ordinary commands in the operator's name, so this works at every level, and no voter's word alone revokes a name. Until then a name can read only a state from before its revocation.

**Tests.** `revocations-come-first.txtar` fails without the fix. `TestOwedRevocationsOutlastARestartAndSpareVoters` covers a restart in between.

**Cost.** A new RPC, `RevokeFirst`, and the file `data/revoke-first`. A leader of release 1.3.0 takes no names, so the command warns, and revokes them afterwards as before.

# A majority did not serve once the operator who had promoted two of it was revoked

**How it showed.** A voter was cut off while two others were added, and their operator was then revoked. The other two founders went down. The three that were left never served. Replacing the authority had the same effect, and no restart cured that.

**Who found it.** An independent tester of keys and access, with real processes.

**Cause.** The voter knew the newcomers only by their orders. It dropped those once it had heard of the revocation, although they were older, or once it no longer trusted the signer's authority.

**Fix.** Only a revocation in the replica's own state voids a promotion's order. That state has every promotion that came before it. Hearsay still voids a removal's order, which would stop a voter for good.
A rotation writes into the certificate of each promoted voter that it is one, by the cluster's folder, and that counts as its order. Trusting retired authorities for orders was rejected, since a rotation must end every old key.

**Test.** `TestAPromotionOutlastsItsOperator` and `TestAPromotionOutlastsItsAuthority` fail without the fix.

**Cost.** A revoked operator's key, together with a learner's, can lead a replica that has missed the revocation, even if it has heard of it since. It always could if the replica had not heard. The rotation must be run by 1.2.0, in a folder whose `cluster.json` is up to date.

**Later.** That cost is gone. A revocation that is only heard of voids a promotion's order again, and [the revoker first signs the standing ones anew](../evidence-for-every-right.md). `revoked-signer.txtar` has this entry's case on real processes.

**Attack.** Another independent tester stopped a majority of real processes in two more ways: [a certificate that was issued again](reissued-voter-loses-its-promotion.md) lacked the promotion, and so did one from a rotation with a stale `cluster.json` ([its entry](rotation-trusts-a-stale-list.md)).

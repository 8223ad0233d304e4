# Revoking a replaced key took its successor's room for receipts

**Found by** an independent stress test, by a model.

**How it showed.** `shop+2` was issued, and `shop`, which held no receipt, was revoked. Another caller filled `long_receipts`. `shop+2` then got 11% of the quota, where it had 50% without the revocation.

**Cause.** A revoked name's receipts take no room from others. So that its successor could not use that to grow without bound, the whole stem was denied all room beyond the quota for 25 hours, and with it the half that any caller must leave.

**Fix.** From level 6, a stem is only left out of the hoards that give way to it. Its own receipts count against it, as any caller's do, so it holds at most the quota.
Callers that all replace their keys on one day can then each hold that much, as far as the ceiling allows. Nothing tells a hoard from the receipts of a live successor, since they have one owner.

**Test.** `TestReplacingAKeyCostsItsSuccessorNoRoom`, which also holds level 5 to its old result.

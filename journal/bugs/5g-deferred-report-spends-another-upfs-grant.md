# A deferred report of one UPF spent another's grant

**Found by** an independent test (a model), before the release. The fix that let a deferred report keep its grant brought it.

**How it showed.** Two UPFs each held 250 MB of a bundle. One reported 200 MB with a deferred trigger, and then handed its quota back. The other was left with 50 MB, and 700 MB were granted from a bundle of 500.

**Cause.** The gateway sent a deferred report as a sum, which names no UPF. The rules drew it from the group's oldest grant.

**Fix.** Such a report has an interim part, which names the UPF and ends no grant.

**Test.** `TestADeferredReportDrawsOnItsOwnUPFsGrant`. The model's vague reports have such parts too.

**Cost.** The rules of 1.5.0 take that part for a list, so they still draw on the oldest grant.

# The nightly total differed from the export's after a rollback

**Found by** an independent test of the fixes, by a model.

**How it showed.** Release 1.3.0's `goodwill` gave money to the record of the gateways' terms, and the two totals then differed for good.

**Cause.** `total.sql` left that record out of its sum.

**Fix.** It leaves it out of the count alone.

**Test.** `reports-of-sims-and-terms.txtar`.

**Cost.** None.

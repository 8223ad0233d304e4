# A renewal that fell due under v5 paid a later price

**Found by** an independent test of the stated limits, by a model.

**How it showed.** Due while the offer cost 8.00, it paid v7's 8.50, or failed for want of money.

**Cause.** v5 lacked the timer, and v7 cannot tell when it was activated.

**Fix.** [v5 keeps v6's duties](../v5-keeps-v6s-duties.md), so the renewal runs on time. A rollback to the stored v5 of release 1.3.0 still misses it.

**Test.** `TestARenewalDuringARollbackPaysThePriceOfItsTime`.

**Cost.** v5 needs format level 4.

# After a rollback to v5, an active subscriber's credit expired

**Found by** an independent test of the stated limits, by a model.

**How it showed.** Four subscribers called, bought or moved money under v5. When v6 returned, `dormant` took all their credit.

**Cause.** v5 noted no activity, and the timer looked only for a top-up.

**Fix.** [v5 keeps v6's duties](../v5-keeps-v6s-duties.md), and so puts the timer off. For stored versions of v5, the table `seen` has the account's turnover when the timer was set, and any difference puts it off a year.

**Test.** `TestAnyUseDuringARollbackPutsOffTheExpiry` and `TestUseUnderRelease130PutsOffTheExpiry`.

**Cost.** Each payment under v6 writes one more small row. A timer that release 1.3.0 set is put off once.

# An upgrade from release 1.3.0's v6 put off every notice

**Found by** an independent test of the fixes, by a model.

**How it showed.** An account that had ten days' notice kept its credit until a year after its last use. And a `usage` that only reserved, under that release's v5, did not count as use.

**Cause.** The rules had dropped that release's table `notice`, so they took each of its timers for one that activity had set. A reservation changes no turnover.

**Fix.** They read that table again. `seen` now also holds the time of its timer, so that a stale row is known, and that of the newest reservation.

**Test.** `TestAFreshNoticeReplacesOneOfRelease130` and `TestUseUnderRelease130PutsOffTheExpiry`.

**Cost.** Four to nine more bytes for each account that has `dormant`.

**Undone in part.** To honour those notices [took the credit of active subscribers](credit-expires-after-use-under-1.3.0.md). They are put off again, now on purpose, and a fresh `notice` replaces them.

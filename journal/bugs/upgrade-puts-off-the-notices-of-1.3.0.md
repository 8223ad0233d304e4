# An upgrade from release 1.3.0's v6 put off every notice

**Found by** an independent test of the fixes, by a model.

**How it showed.** An account that had ten days' notice kept its credit until a year after its last use. And a `usage` that only reserved, under that release's v5, did not count as use.

**Cause.** The rules had dropped that release's table `notice`, so they took each of its timers for one that activity had set. A reservation changes no turnover.

**Fix.** They read that table again. `seen` now also holds the time of its timer, so that a stale row is known, and that of the newest reservation.

**Test.** `TestANoticeOfRelease130OutlastsTheUpgrade` and `TestUseUnderRelease130PutsOffTheExpiry`.

**Cost.** Four to nine more bytes for each account that has `dormant`.

**What no rules can mend.** Let that release's v6 set the timer, and its v5 then run a `charge`. The entry is byte for byte the one that a `charge` just before the timer was set would leave, since neither version notes a time or a total.
Credit control before or after a notice is alike. One past calls for putting the timer off and the other forbids it, so each choice is one of these two bugs. We chose for the plain upgrade, where 1.3.0's own v6 would do the same.
The expiry is announced, and `refund` brings the credit back (`TestCreditThatExpiresTooSoonIsAnnouncedAndCanBeRefunded`). After such a rollback, the job `goodwill` with an amount of 1 gives everyone a year.

Nor can v7 price a renewal that the stored v5 missed. The timer is told when it was due, but not which version was active then. It pays the right price if v6 returns first (`TestAMissedRenewalPaysItsOwnPriceOnceIfV6ReturnsFirst`).

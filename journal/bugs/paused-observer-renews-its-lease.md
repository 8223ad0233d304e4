# An observer that had been paused gave a revoked caller the feed for another ten seconds

**How it showed.** An independent tester of keys paused an observer, revoked a caller, cut the observer off and let it go on. The caller read the feed there after `rulebook revoke` had finished waiting.

**Cause.** An observer counts silence in ticks, and none pass in a stall. So it still said that it served, and that renewed the lease.

**Fix.** For three seconds after a stall of over two, an observer renews no lease, and is not ready.

**Test.** `TestAnObserverIsNotReadyJustAfterAStall`, which fails without the fix.

**Cost.** Those three seconds, even if it is not cut off.

**Attack.** Another independent tester stalled a real observer for 1.6 s at a time, which held, but found that [`revoke` did not wait for one that was cut off](revoke-does-not-wait-for-a-cut-off-observer.md). By reading, an observer may serve for 3.5 s after a cut, where `revoke` allowed three.

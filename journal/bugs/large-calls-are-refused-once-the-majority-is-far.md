# Large calls were refused once the majority was far away

**Found by** an independent test (a model), before the release. Sites A and B were 2 ms apart, and C was 150 ms from both. After B was lost, a steady 400 calls a second of 16 KB waited 4 s, and many failed, beside idle links. Release 1.5.0 answered them all.

**Cause.** [The window for bulk](../a-price-for-bytes.md) allowed for distance by the quickest answer that the replica had ever had. That stayed at 2 ms, so what had come through faded before the next round trip, and the window could not grow.

**Fix.** A voter also allows for the round trips to the leader and to the nearest majority that is now in reach. It takes each peer's shortest ever. A recent one would include the queue in a full link, and so lengthen that queue.

**Test.** `TestLargeCallsKeepTheirRateWhenTheMajorityNeedsAFarSite`.

**What is left.** A route that grows longer by over 100 ms has the same effect, until the voters restart: see `TestLargeCallsKeepTheirRateWhenARouteGrowsLong`. An observer still goes by its quickest answer alone.

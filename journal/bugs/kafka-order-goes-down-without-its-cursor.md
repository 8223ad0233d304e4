# After an override with a slow clock, `order` could still go down

**Found by** independent tests of [the fix for a slow clock](slow-clock-lowers-kafka-order.md#the-fix), by a model. It was shown only with a broker for tests, and a made-up feed.

**How it showed.** In one case, release 1.3.0 had sent the lost writes, and the new ones were not lifted. In the other, the cursor was lost below level 5 while time lagged. The next write came below the lifted ones, so even a consumer that had set its marks back dropped it.

**Cause.** A record of 1.3.0 does not say under which filter it was sent, so a feed that passes over it proves nothing. And below level 5, only the cursor had the lift.

**Fix.** The exporter asks the source, with no filter, whether the new history has that very write. It does the same after a change of flags.
While time lags, each record also carries the lifts in a header. An exporter that has no cursor of this release, or resets, takes them from the partitions' last records.

**Test.** `TestOrderRisesAboveLostWritesThatWereSentOtherwise` and `TestOrderRisesThoughTheCursorIsLostWhileTimeLags`. `TestNoKeptWriteThatRelease130SentIsLifted` guards the other side.

**Cost.** About 50 bytes on each record while time lags.

**What is left.** [A later fix](kafka-lifts-an-order-that-nothing-remembers.md) covers a loss of both topics, and an exporter of 1.3.0.
Where retention has removed the evidence, nothing is lifted, so consumers must still set their marks back.

# A sampled shadow passed rules that spoilt every row, and rolled back a sound price

**Found by** an independent test of [the first way to make the shadow cheaper](../a-shadow-for-probation.md), by a model. No release had it.

**How it showed.** After a burst of 300 writes to 50 accounts, all 10,000 charges failed, and the verdict was `passed`. And after one failure that the shadow blamed, eleven bad calls on an untouched account rolled back a lower price.

**Cause.** A write beyond the budget took its key out of the shadow, and the next put the spoilt row in as a proven one. Nor could the shadow tell a key that it had missed from one that was never written.

**Fix.** The sample is gone. The shadow defers its work, and misses none.

**Tests.** `TestARushOfWritesClearsNoSpoiltRow` and `TestOneSpoiltRowLeavesOtherFailuresExcused`.

# A record whose length or slot was damaged in memory ended the process

**Found by** [a review of the store](../reviews/store.md), by a model.

**How it showed.** With one bit flipped in a record's length, or in its slot's address, reading it panicked. There was no report, and no rebuild.

**Cause.** Both were followed without a check.

**Fix.** A record that cannot be reached reads as one with no key. The replica's results, or its next snapshot, then differ, and it rebuilds as for any other damage.

**Test.** `TestAFlippedBitInALengthOrASlotIsReported` flips each bit, and then reads, writes, undoes, splits and sweeps.

**Cost.** A few comparisons for each look-up.

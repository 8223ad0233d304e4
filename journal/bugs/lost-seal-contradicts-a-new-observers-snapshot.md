# A new observer reported a fork after an override, though nobody had miscomputed

**Found by** seed 99 of `TestStormsAcrossARaise/WideReckless`.

**How it showed.** An empty observer was waiting for its first snapshot when an override lost some batches. It loaded a snapshot of the new history, and at once gave that state up as forked, twice.

**Cause.** It still held seals of the lost batches. It drops those when a parent tells it of the new history, but the copy had come first.

**Fix.** A seal that was decided before the snapshot's term contradicts nothing.

**Test.** `TestANewObserverHoldsNoLostSealAgainstANewHistorysSnapshot`.

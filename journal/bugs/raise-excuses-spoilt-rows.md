# A raise during a probation excused the rows that had been spoilt before it

**Found by** an independent test of the probation, by a model. No release had it.

**How it showed.** Rules spoilt 50 accounts at level 4. After the raise they failed all 10,000 charges, and passed.

**Cause.** The raise began an empty [shadow](../a-shadow-for-probation.md), which took those rows for proven ones.

**Fix.** A probation that has had calls gets no shadow at the raise. Every failure counts, as when it began.

**Test.** `TestARaiseExcusesNoRowThatWasSpoiltBeforeIt`.

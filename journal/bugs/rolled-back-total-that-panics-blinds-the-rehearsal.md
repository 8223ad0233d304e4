# A total that panicked in a rolled-back version hid whole keys from every later total

**Found by** an independent test of [the fix for returning tables](totals-pass-a-returning-table-that-loses-its-money.md), by a model. No release had it.

**How it showed.** Every export failed, and a rewrite that lost 93% of the money on those keys passed `--yes` with a warning.

**Cause.** A rolled-back version counts its table's rows for as long as they last, and one failure left the whole entry uncounted.

**Fix.** If an earlier version fails, only that row has no share. A conversion that brings the table back then changes the total, and is blocked.

**Test.** `TestAnEarlierVersionsFailingTotalHidesNoOtherRow`.

**Cost.** Such a row is left out with no warning, as in release 1.3.0.

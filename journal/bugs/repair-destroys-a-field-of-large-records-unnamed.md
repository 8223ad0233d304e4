# A repair emptied a field of large records for good, though nobody had named it

**Found by** an independent test of [keeping old rows by default](../keeping-old-rows-by-default.md), by a model.

**How it showed.** A small and a large record were stuck. A repair emptied a field of both, and only the small one kept its old row. `--yes` went ahead.

**Cause.** A repair sheds the old rows that do not fit their key. The plan took one kept row for proof that all were kept.

**Fix.** If the rehearsal meets an entry that may be too large for both rows, the repair counts as keeping none.

**Test.** `TestARepairThatMayShedOldRowsMustNameWhatItEmpties`.

**Cost.** Such a repair needs `--discard`.

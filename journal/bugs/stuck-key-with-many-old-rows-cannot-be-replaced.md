# A stuck key with over 64 KiB of old rows could not be replaced

**Found by** a reading of the code, by a model. No release had it.

**How it showed.** In a third rewrite that kept old rows, a write that replaced a stuck record got `record_stuck`, though its old row had room. So it did after a repair with `--no-keep-old`.

**Cause.** The write asked whether the largest possible row would fit, and ignored the repair.

**Fix.** It keeps or sheds the old row with the code that a conversion uses.

**Test.** `TestAStuckRecordWithManyOldRowsCanBeReplaced`.

# A loss from before a reset stopped the exporter

**Found by** the project's own tests.

**How it showed.** The brokers lost records that were sent before the last `--reset`, and the exporter stopped.

**Cause.** Each reset began a new series of cursors.

**Fix.** A reset that keeps the filters joins the series before it, whose cursors then hold up to its index. The cursor lists the last 64 such resets, with what each skipped, and that is left out again. At first it had only the last, and none that skipped.

**Test.** `TestWritesThatWereLostFromBeforeAResetAreSentAgain`, `TestWritesThatWereLostFromBeforeSeveralResetsAreSentAgain` and `TestALossFromBeforeAResetIsMadeGoodWithoutWhatThatSkipped`.

**Cost.** About 60 bytes in the cursor for each reset.

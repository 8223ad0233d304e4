# A loss from before a reset stopped the exporter

**Found by** the project's own tests.

**How it showed.** The brokers lost records that were sent before the last `--reset`, and the exporter stopped.

**Cause.** Each reset began a new series of cursors.

**Fix.** A reset that skips nothing and keeps the filters joins the series before it, whose cursors then hold up to its index.

**Test.** `TestWritesThatWereLostFromBeforeAResetAreSentAgain`.

**Cost.** None.

# One batch that rewrote much of the state needed that much memory again

**Found by** a reading of the stated limits, by a model.

**How it showed.** One batch of 1,500 deletes held 85 MiB of old records, on every replica at once. Calls with many large keys could make that gigabytes.

**Cause.** A batch can be undone until it is final, and nothing bounded what it replaced.

**Fix.** From level 5, a write that would take its batch past 64 MiB is refused as `catching_up`, which Go clients already send again at once. An allowance for each instant of logged time would have kept results apart from batches, but would stop all writes if that time stood still.

**Test.** `TestOneBatchHoldsLittleOfALargeState`.

**Cost.** An addition for each write. Results now depend on where such a batch begins, which the log records.

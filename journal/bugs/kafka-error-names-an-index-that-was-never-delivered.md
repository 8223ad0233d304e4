# The exporter named an index that it had only read

**Found by** an independent test of the outlets, by a model.

**How it showed.** An override came while the brokers stalled. The exporter stopped with index 26, its cursor was at 3, and the advised reset skipped ten top-ups.

**Cause.** The feed's refusal quotes the reader's place, which runs ahead of the brokers. It hid the failure to deliver.

**Fix.** A failure to deliver comes first. So the exporter waits for the brokers, and asks the feed again from what they have acknowledged. Its error gives that index, and the steps.

**Test.** `TestARefusalNamesOnlyAnIndexThatWasDelivered`.

**Cost.** While the brokers are away, it does not report the override.

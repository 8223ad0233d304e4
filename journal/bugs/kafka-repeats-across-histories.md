# After an override, Kafka's documented consumer dropped the new history's writes

**How it showed.** It was found by reading. A new history uses indexes again, so the rule of each key's highest index took its writes for repeats. A write that both histories share got a new `id` if it was sent again.

**Who found it.** An independent review of release 1.1.0, by reading.

**Cause.** Neither the index nor the `id` names one write across histories.

**Fix.** Each record has a second header, `order`, with its logged time and its index, and the consumer's rule goes by that. A shared write keeps it, and a new history's writes are logged later than the lost ones, unless the clocks were set back by more than the outage. The `id` is unchanged, since consumers rely on it. A `resolve` that changes a result keeps its time and index, so the consumer must take that from the feed when the exporter stops with `other_history`.

**Test.** `TestAConsumerTakesEachWriteOnceAcrossAnOverride`. With the index in place of the header, as the old rule had it, it fails. `kcat.txtar` expects the new header too.

**Cost.** About 48 bytes for each record, before compression.

**Attack.** An independent reviewer ran `kcat.txtar`, which reads the new header with a real kcat, and it passed. The rest was only read. The order across histories rests on the new history's clocks being later than the lost writes' times.

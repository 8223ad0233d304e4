# A consumer that began at a lagging exporter's record ignored the partition for good

**Found by** a model's review of an unreleased fix.

**How it showed.** One exporter had sent ten writes, and a second sent the third again and died. A consumer that began there took every later record for one that had overtaken a loss.

**Cause.** The header `follows` named a record that lay before the consumer's beginning, which it could not tell from a lost one.

**Fix.** The header `follows_at` says where that record lies, and the check applies only if the consumer has read that far back.

**Test.** `TestAConsumerThatBeginsAtALaggardsRecordTakesLaterWrites`.

**Cost.** About 20 bytes for each record, before compression.

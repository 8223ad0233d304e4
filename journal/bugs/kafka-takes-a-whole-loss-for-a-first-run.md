# The Kafka exporter took a loss of both topics for a first run

**Found by** a model's review of the documented limits.

**How it showed.** The brokers lost the topic and its cursors while the exporter was stopped. Started again with `--after now`, it skipped every earlier write in silence.

**Cause.** All that it knew of a topic was in Kafka.

**Fix.** From level 5 the state has [a note of each topic](../outlets.md). With that and no cursor, a place that may skip writes is refused, since an operator may also have deleted the topics on purpose. Only `--after now` waits for that answer, since an operator may have to export from a cluster that has no majority.

**Test.** `TestALossOfBothTopicsIsNotTakenForAFirstRun` and `kafka-loses-both-topics.txtar`.

**Cost.** A new topic with a used name, even on other brokers, needs `--reset` to begin now.

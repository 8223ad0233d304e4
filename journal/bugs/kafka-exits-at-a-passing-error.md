# The exporter ended at one UNKNOWN_SERVER_ERROR

**Found by** an independent test, by a model.

**How it showed.** A broker gave that code once, and was then sound. The exporter exited. So it did at INVALID_REPLICATION_FACTOR, which Kafka gives while too few brokers are up.

**Cause.** It took every code that the protocol does not call retriable for a refusal. That mark says whether to send the very same request again, and not whether the fault will pass.

**Fix.** The list is now of the refusals, which name something that an operator must change. Any other code begins a new attempt, from the cursor, and is logged.
Three more passing faults were believed, and now begin an attempt too: a topic that is listed with no partition, offsets that leave a partition out, and a search for lost writes that times out.

**Test.** `TestOneFaultyAnswerToAnyRequestEndsNoExporter` gives each of three codes to each request of two runs in turn. `TestARefusalEndsTheExporter` is its counterpart.

# After Kafka refused a batch, later writes overtook it

**How it showed.** A topic's limit was too low for one batch. Once it was raised and the exporter had finished, a consumer that dropped repeats as documented had dropped 20,076 of 100,203 writes.

**Who found it.** An independent review of release 1.1.0.

**Cause.** The Kafka client fails what it holds for a partition when a batch is refused, and then takes new records as if nothing had happened. The exporter went on producing until it noticed.

**Fix.** It sends in rounds of all that waits, and begins none until the last was taken whole. While it hands a round to the client, a hook holds back the brokers' replies, so a refusal always finds the whole round queued. Manual flushing was not used, since it stops only the start of the client's sending loop, and not one that is still running. The very first record goes alone, because the client queues records for an unknown topic while it already sends.

**Test.** `TestNoWriteOvertakesOneThatKafkaRefused` failed without the fix.

**Cost.** Each round waits for the slowest partition, which adds up to one round trip of lag. A round has up to 129 parts. The effect on throughput is unmeasured.

**Attack.** An independent reviewer found that the fix had removed the bound of 64 MiB on what waits for Kafka, leaving only one of 256 parts, while any caller can make lines of nearly a megabyte. `TestWhatWaitsForKafkaIsBoundedInBytes` saw 127 MB wait, and the bound is back. The rounds and the gate were only read, and no way to overtake was found.

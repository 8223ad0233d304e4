# A write of over 900,000 bytes reached Kafka shortened

**How it showed.** It was a known issue, left by [the fix that let the exporter get past such a write](kafka-stopped-for-good-by-one-call.md). The topic lacked its arguments, and perhaps its reply and keys.

**Cause.** No one record can hold it under the brokers' usual limit, and we took further records to break consumers that read each as a write.

**Fix.** Every consumer must already drop repeats. So the short record is repeated, and each repeat carries a piece of the whole line in a header. One that reads only values sees what it did before.
The pieces of a write with no key get an empty one, which keeps them in one partition.

**What we rejected.** A topic for the pieces, which the exporter may have no right to create, so that one call could stop it again. Relying on compression, which a caller can defeat.

**Test.** `TestAWriteOfAnySizeIsDeliveredWhole` joins the pieces from four partitions, and fails without the fix. `TestAWriteOfAnySizeIsDelivered` checks that they are otherwise exact repeats. `kafka-large-write.txtar` finds the call that first showed it whole in the topic, on real processes.

**Cost.** A consumer that wants the whole of such a write must join it. The short form now has at most 450,000 bytes, so a reply between that and 900,000 is only in the pieces. Such a write takes up to twice its size in the topic.

**Attack.** An independent tester sent 18 lines of 899,892 to 1,040,397 bytes, some with an empty key or none, among small ones, while the exporter was killed about once a second.
A consumer written from the documents, over `kcat`, got every line of the feed exactly, and each write's records had one value and one partition. The broker was franz-go's, not Kafka's own.

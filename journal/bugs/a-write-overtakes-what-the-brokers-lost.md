# A write overtook those that the brokers had lost

**Found by** the project's own tests.

**How it showed.** The brokers lost records with no request failing, and took a later one before the exporter noticed. A consumer then dropped the lost ones as repeats. If another producer had filled their offsets, the exporter never noticed.

**Cause.** Nothing in a record showed the hole before it. And while no connection failed, the exporter went only by offsets.

**Fix.** Each record names the one before it in its partition, and consumers ignore one that follows a record which they lack. Wherever another producer has written after a record of its own, the exporter reads that one back before it saves a cursor.
Kafka's transactions could have fenced a second exporter, but not helped with one alone.

**Test.** `TestAConsumerGetsLostWritesThatWereHiddenAndOvertaken`.

**Cost.** About 50 bytes for each record, before compression. An exporter that shares its topic reads most of it back.

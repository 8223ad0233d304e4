# One declined call stopped `rulebook kafka` for good

**How it showed.** A call of 48 KB made a line of over a megabyte. The Kafka client refused it unsent, at every restart, and no setting of the brokers helped.

**Who found it.** An independent review of release 1.1.0. That release's documents had admitted some of it.

**Cause.** Nothing bounds a line, since JSON can be twenty times as large as the wire form.

**Fix.** A line of over 900,000 bytes loses its arguments, then its reply, then its keys, until it fits, and lists them under `omitted`. The reply stays if it can, since billing reads that. Raising the client's limit would have let ordinary batches outgrow the brokers'. A topic whose limit is below the usual still stops the exporter, until the limit is raised.

**Test.** `kafka-large-write.txtar` failed without the fix. It now sends 20,001 services and not 24,001, since Lanterna's services have gained a field, and the longer list no longer fits in the rules' memory. Its line has 1,040,334 bytes, which is more than before. `TestAWriteOfAnySizeIsDelivered` checks what the record holds.
The first reproduction now needs the shorter list, and passes with only that change.

**Cost.** A consumer had to fetch the omitted part from the feed, until [it was sent in pieces](kafka-shortens-a-large-write.md).

**Attack.** An independent reviewer read the shortening of lines, and checked that the test's smaller call is still over the Kafka client's limit. Nothing was found but the lost bound on memory, which [the bug of overtaking](kafka-later-writes-overtake-refused-ones.md) records.

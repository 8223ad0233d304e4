# After a topic gained partitions, consumers dropped unread charges

**How it showed.** An independent tester of the connectors raised a topic from two partitions to four. 18 of 50 accounts moved. A consumer that followed our rule for repeats, and read the new partitions first, took 1,640 of 2,000 writes.

**Cause.** A key's partition was its hash modulo their present number, and Kafka keeps no order between partitions.

**Fix.** The cursor has a header with the number that the exporter first found, and keys go on being spread over that many, even after a reset.

**Test.** `TestAKeyStaysInItsPartitionWhenTheTopicGainsMore`, which fails without the fix.

**Cost.** Added partitions stay nearly empty, and the exporter says so when it starts. A cursor of release 1.1.0 has no such header, so the number is then counted afresh.

**Attack.** An independent tester ran it on real processes, with a cursor of release 1.1.0, a topic that grew from three partitions to seven, and a restore. `--until` was also run twice, on the wrong archive, and after the reset. All 14,069 writes were as in the feed, and no key moved. By reading, the finder saw that an exporter of release 1.1.0 writes a cursor without the number, which undoes the fix.

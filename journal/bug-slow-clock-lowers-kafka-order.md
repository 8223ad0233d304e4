# With a slow clock, a new history's writes may look like repeats in Kafka

**This bug is open.** It was found by reading, and has not been shown on real processes.

**How it showed.** Two independent testers saw that logged time may lag after `vouch`, if one of a bare majority has a slow clock. If the override also lost writes, a new write can then have a lower `order` than a lost one.

**Cause.** `order` relies on logged time to rise across histories, and it takes four right clocks to move that on.

**What we did.** A consumer must reverse the lost writes anyway, and the document now has it set its marks back too. One that does so loses nothing.

**What we tried.** We built two exporters that keep the highest `order` sent in the cursor, and raise later ones above it after a reset.

1. One raised every write that was not above it. A kept write that is sent again was raised too, and the consumer took it twice (`TestAConsumerTakesEachWriteOnceAcrossAnOverride`).
2. The other raised only what is surely new: a write with an earlier time, but no lower an index. It passed both tests as they were, and still dropped a new write at index 9 after a lost one at 10. The test now has that case.

**Why no cursor is enough.** Say that the last write sent had index 10 and second 60, and the new history has a write at index 9 and second 2. If the old one had it too, it must keep its `order`. If that had a read there, it must be raised. The cursor and the feed are the same in both cases.

**Why the voters cannot mend it.** Of four voters, one clock is an hour behind the rest. If it is slow, their time should jump to the other three. If those are fast, it [must not](../docs/guarantees.md#four-of-the-seven-clocks-must-be-right). Nothing that they hold tells which, since they have lost the later writes.

**What we tried next.** We built three more exporters, and ran each against a consumer that follows the document. Each mends the slow clock, and then wrongs that consumer, who is safe today. So none was kept.

3. One read the topic back from the time of its first write, and raised only the writes that it lacked, above their key's highest. It raised nothing anew where Kafka might have deleted records. It passed this bug's test, and all the others of its package.
   But `order` then depends on what Kafka still held when an exporter looked. With records deleted between the starts of two exporters, one raised a write and the other did not, and the consumer took it twice. With them deleted before a restart, a later write came below a raised one, and was dropped.
4. One put the era in which each write ran before its time. Eras do not always rise: a restore begins at 0 again, and a rival override may draw a lower one. In both cases new writes were dropped, though every clock was right.
5. One put the era's rank there instead, in the order in which the topic had met the eras, and kept that list in the cursor. It passed all the cases above. It failed where a write came first with no era, as from a replica of 1.1.0, and then again with one: the consumer took it twice.

For the last two, only the exporter was built, and the tests supplied the eras.

**What is left to try.** The fifth, with every source giving each write's cluster and era, and an exporter that refuses one that does not. That changes the feed's protocol, the replicas' window and its saved file, the archive's replay and a salvage's feed.
It can hold only from format level 3, and two exporters must agree on the list across the raise. None of that was built.

**Test.** `TestOrderRisesAcrossAnOverrideWithASlowClock`, which is expected to fail.

**Attack.** There is no fix to attack.

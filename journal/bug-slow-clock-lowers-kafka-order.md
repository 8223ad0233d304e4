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

**What is left to try.** Neither was built.

- The exporter could read the topic back after a reset, and raise only the writes that it lacks. A kept write that Kafka has deleted would then be charged twice, even by a consumer that follows the document.
- The feed could give the era in which each write ran. That changes its protocol and the replicas' window, and does not cover a restore or rival overrides.

**Test.** `TestOrderRisesAcrossAnOverrideWithASlowClock`, which is expected to fail.

**Attack.** There is no fix to attack.

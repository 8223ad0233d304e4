# With a slow clock, a new history's writes looked like repeats in Kafka

[The eighth attempt](#the-fix) fixed it. It was found by reading. The slow clock has not been shown on real processes, but [a case with right clocks](#why-no-fixed-order-is-enough) has.

**How it showed.** Two independent testers saw that logged time may lag after `vouch`, if one of a bare majority has a slow clock. If the override also lost writes, a new write can then have a lower `order` than a lost one.

**Cause.** `order` relies on logged time to rise across histories, and it takes four right clocks to move that on.

**What we did.** A consumer must reverse the lost writes anyway, and the document now has it set its marks back too. One that does so loses nothing.

**What we tried.** We built two exporters that keep the highest `order` sent in the cursor, and raise later ones above it after a reset.

1. One raised every write that was not above it. A kept write that is sent again was raised too, and the consumer took it twice (`TestAConsumerTakesEachWriteOnceAcrossAnOverride`).
2. The other raised only what is surely new: a write with an earlier time, but no lower an index. It passed both tests as they were, and still dropped a new write at index 9 after a lost one at 10. The test now has that case.

**Why no cursor is enough.** Say that the last write sent had index 10 and second 60, and the new history has a write at index 9 and second 2. If the old one had it too, it must keep its `order`. If that had a read there, it must be raised. The cursor and the feed are the same in both cases.

**Why the voters cannot mend it.** Of four voters, one clock is an hour behind the rest. If it is slow, their time should jump to the other three. If those are fast, it [must not](../../docs/limits.md#four-of-the-seven-clocks-must-be-right). Nothing that they hold tells which, since they have lost the later writes.

**What we tried next.** We built three more exporters, and ran each against a consumer that follows the document. Each mends the slow clock, and then wrongs that consumer, who is safe today. So none was kept.

3. One read the topic back from the time of its first write, and raised only the writes that it lacked, above their key's highest. It raised nothing anew where Kafka might have deleted records. It passed this bug's test, and all the others of its package.
   But `order` then depends on what Kafka still held when an exporter looked. With records deleted between the starts of two exporters, one raised a write and the other did not, and the consumer took it twice. With them deleted before a restart, a later write came below a raised one, and was dropped.
4. One put the era in which each write ran before its time. Eras do not always rise: a restore begins at 0 again, and a rival override may draw a lower one. In both cases new writes were dropped, though every clock was right.
5. One put the era's rank there instead, in the order in which the topic had met the eras, and kept that list in the cursor. It passed all the cases above. It failed where a write came first with no era, as from a replica of 1.1.0, and then again with one: the consumer took it twice.

For the last two, only the exporter was built, and the tests supplied the eras.

**What we tried last.** We built two more, and kept neither.

6. The fifth in full, in about 110 lines. The replicas' window and its saved file, the feed's protocol, the archive's replay and a salvage's feed all gave each write's cluster and era, at any format level. The exporter refused a source that did not.
   An era's rank was its first place in a third topic, so that all exporters agree. It passed this bug's test and the rest of its package. Then it ran on real processes, with every clock right, beside the present exporter:

   | Case | The present exporter | Ranked eras |
   |---|---|---|
   | A topic begins after an override, and is later reset to index 0 | The consumer takes the next new write | It drops it, since the older era was met later and outranks the present one |
   | A topic moves to a restored cluster, and back to the original, which still runs | It takes the next new write | It drops it, since that era keeps its low rank |
   | A topic goes back to the history that an override lost | It drops that history's write | The same |

   In the first two, every later write of those keys would be dropped too. In the first, nothing is reversed, so setting marks back does not help. The exporter could refuse that reset, but that mends neither of the others.
   Mixed releases, a raise of level and a salvage's feed were not run.
7. One left `order` alone, and stopped unless the operator said that the consumers had set their marks back. It did so at a history's first write, if the topic held a record as late, or had a partition whose records were all deleted. It took 40 lines.
   It stopped for the slow clock, also after a restart or with the records deleted, and went on where the clocks were right. But a second exporter that was held up sent a lost write after the check, and the next new write came below that with no stop.
   It also stopped at a kept write that was sent again, which harms nobody (`TestAConsumerTakesEachWriteOnceAcrossAnOverride`). And its only way on was the step that the document already requires, at a point where the exporter already stops.
   So the error of that stop now names the step, and says to end the other exporters first.

## Why no fixed order is enough

A consumer knows a repeat only because a write has the same `order` on every delivery. Say that it never sets a mark back, and that one key has a write *a*, which is sent.
An override loses *a*, and the new history has a write *b* for that key. The consumer reverses *a* and must take *b*, so *b* must be above *a*.
The operator then [goes back to the old history](../../docs/recovery.md#after-an-override). The consumer reverses *b* and must take *a* again, so *a* must be above *b*. No order does both, whatever the clocks, the voters or the exporter know.

So a consumer must set its marks back in any case, and one that does is safe from the slow clock too, if it has first read the topic to its end. An independent reviewer added that condition, and found the argument sound.
This does not show that the slow clock alone has no fix: the sixth attempt mends it, and breaks other cases. Nor does it cover an `order` that changes between deliveries, as in the first three.

## The fix

The third attempt had the right evidence, which is the topic, but each exporter read it at its own time. Now only the reset reads it, and the cursor keeps the result.

A reset into another history bisects each partition for its first record after the reset's index. The `follows` headers prove that none is missing. The earliest is the old history's first write there.
If the new history's first write is another, the histories have parted, and nothing from there on was ever sent. Those writes are lifted [just above](kafka-lift-runs-ahead-of-the-clock.md) the topic's highest `order`, until logged time catches up. If it is the same write, nothing is lifted.
So *a* gets a higher `order` on a return to its history, and the argument above does not apply.

Where the evidence is incomplete, as after retention, writes are lifted only if the new history passes over a record that the topic has. A record of release 1.3.0 counts [only if the source confirms it](kafka-order-goes-down-without-its-cursor.md).
The manual keeps the step of setting marks back: a salvage and a `resolve` send a reversed write again with the same time and index.

**Test.** `TestOrderRisesAcrossAnOverrideWithASlowClock`, and `TestAConsumerThatNeverSetsAMarkBackTakesEachWriteOnce`, which mixes overrides and resends at random. Its first runs failed, since lost records of an earlier override spoilt the proof.

**Cost.** Such a reset reads about 30 batches of each partition. The time in a lifted `order` is not the logged one.

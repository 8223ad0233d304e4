# `verify` passed a snapshot that was not of its log

**How it showed.** A sound snapshot had been renamed to a later segment, or copied from the archive of another cluster or history. `verify` found no flaw, and listed a range that could not be restored.
A restore or an export that chose it reported a gap that was not there. If the snapshot lay beyond the log's end, they gave its state without a word.

**Who found it.** An independent tester, on real processes. It broke promise 81.

**Cause.** A snapshot's content was compared with its name, but with the log only if `verify`'s replay happened to reach its index. Nothing checked the segment in its name.

**Fix.** `Archive.load` first finds the snapshot's last batch in the log, from the segment that its name gives. The term and the index must agree, and so must the running hash, if that segment has a seal for the batch.
Otherwise the snapshot is foreign, and a restore passes over it for an earlier one. `verify` places every snapshot before it replays, since a foreign index could stop the replay within a batch.

A snapshot still passes where the log cannot contradict it, since it may then be all that is left: beside a missing or damaged segment, or before a gap. `verify` fails there for the log's own flaw.
So does a copy beyond the end of a log that only release 1.1.0 has written, which saved such copies.
A snapshot did not name its cluster [until later](snapshot-does-not-name-its-archive.md), so nothing more could be checked. A restore, an export or a feed that starts from such a one warns.

**Test.** `TestASnapshotThatIsNotOfItsLogIsForeign` fails without the fix. It also checks that a true snapshot beyond the log's end is still used.
On real processes, a snapshot that was renamed to a later segment is now named, and an export passes over it. Copies from other archives were tried only in the test.

**Cost.** Each load reads one more segment and the snapshot's header, and `verify` does that for every snapshot.

**Limits.** If the term and the index agree, and that segment has no seal for just that batch, only the replay finds the difference. A restore then fails, and does not fall back.

**Attack.** A second tester compared `verify` before and after the fix on real archives: one that 1.1.0 began and this release carried on through a roll, one after a `vouch`, two of restored clusters, two with two archivers each, and one whose last segment was written again. They agreed, and nothing sound was called foreign.
Reading found one narrow regression. If 1.1.0 had saved its first copy ahead of the log, and a later archiver marked the log's end before it had caught up, that copy was foreign and nothing could be restored.
Such a copy now passes if it is the archive's only snapshot. `TestAnEarlyCopyIsUsedWhileTheLogCatchesUp` fails without that. Four tries on real processes did not hit that moment.

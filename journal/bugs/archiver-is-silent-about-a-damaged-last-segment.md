# A running archiver was silent about a damaged last segment

**How it showed.** An independent tester of [an earlier fix](damaged-last-segment-stops-a-running-archiver.md) spoilt the last segment during a quiet spell. The archiver read it, and went on with no alarm. No restore could pass it until the next snapshot, up to ten minutes later.

**Cause.** The shipper dropped the error. The keeper had already replayed that segment, and so never met the flaw.

**Fix.** The shipper raises the lasting alarm of a flaw, and the keeper saves its state at the next segment.

**What we rejected.** Writing the segment again from memory. The damaged one may be another archiver's replacement, and no segment is ever overwritten.

**Test.** `TestADamagedLastSegmentIsAnAlarmAndBringsASnapshot`, which fails without the fix.

**Cost.** One more snapshot. The archiver reads that segment again only when it has the next to save, which in a quiet cluster may take five minutes. Damage to earlier segments is still for `verify` to find.

**Attack.** An independent tester flipped, emptied and replaced the last segment under a real archiver. Each gave the alarm and a snapshot, from which the newest state was exported.
But one that was told to stop just then abandoned that snapshot and exited with 0, leaving its last writes beyond the flaw. It now waits for the snapshot as it does after a gap, for up to ten seconds.
`TestAnArchiverThatStopsWaitsForTheSnapshotBeyondADamagedSegment` fails without that.
A second tester stopped a real archiver just after its last segment was flipped, and a slowed one just after it was emptied. Each saved the snapshot first, and the last write was exported. A snapshot of over ten seconds was not tried.

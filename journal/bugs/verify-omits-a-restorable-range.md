# `verify` left out a range that could be restored

**How it showed.** A segment that held an election and no command was damaged. The archiver copied a snapshot beyond it, at the same index 3, and 20 writes followed.
`verify` named the flaw, but listed only the indexes 0 to 3, although an export from the archive reached 25. Nothing was lost.

**Who found it.** An independent tester who attacked [the archiver's ping fix](quiet-archive-stays-behind-a-resolve.md), in three runs of three on real processes. The bug is older than that fix.

**Cause.** The replay stopped for the next snapshot by its index alone. So it used that snapshot up before the flaw, and had none to go on from after it.

**Fix.** It stops for a snapshot only once it has come to the segment from which that starts, or has passed its index.

**Test.** `TestVerifyGoesOnFromASnapshotBeyondAFlawThatTakesNoIndex` fails without the fix. On real processes the first case now lists both ranges.

**Cost.** A snapshot beyond such a flaw is loaded, and no longer compared with the state before the flaw.

**Attack.** Another tester compared the old `verify`, the new one and an export on that archive: mended, and with seven kinds of damaged or missing segments or snapshots. The new one always listed as much as the export reached.
If the snapshot's own first segment is damaged too, it is listed as a range of one index, which the range before it already holds.
A snapshot that was renamed by hand to a later segment is no flaw to either, although a restore from it fails ([since fixed](verify-passes-a-foreign-snapshot.md)). The first form of the fix passed it by, and then compared no later snapshot.
The tester's remedy is the second condition, which `TestVerifyComparesTheSnapshotsAfterOneThatNamesALaterSegment` needs. It left the other eight cases as they were.
A third tester then tried ten archives that were spoilt in different ways, and found no fault in the remedy.

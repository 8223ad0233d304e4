# An idle archiver's old seal passed for a new history's

**How it showed.** An independent tester of [the fix for replaced results](archive-feed-names-a-replaced-result.md) found it by reading. The test uses a real replica, but no real override: it renames the draft's history.

**Cause.** An idle archiver keeps its last seal in an empty draft. After an override the draft took the new history's name, and got a new seal only if the archiver caught up before saving it.
A reader took the old seal for the new history's word, though a `resolve` may have changed those results.

**Fix.** A draft loses its seal when its history changes. Release 1.1.0 writes such segments too, so a reader counts a segment's seal for its history only if it is for that segment's last batch.

**Test.** `TestASegmentHasNoSealOfAnEarlierHistory` and `TestASealFromBeforeASegmentsEndConfirmsNoLaterHistory`. Each fails without its half of the fix.

**Cost.** A reader may replay a few more segments, to one that the archiver saved while it had caught up.

**Attack.** An independent tester brought it about on real processes: an idle archiver was paused through a `vouch` and 150,000 writes. Before the fix, its first segment of the new history had the old seal, and now it has none.
Both archives gave the same feed as the replicas. Cut off after that segment, both were refused under the new history's name. No `resolve` was run, and the earlier archiver was a build from before the fix, not release 1.1.0.

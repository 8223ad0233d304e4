# An idle archiver's old seal passed for a new history's

**How it showed.** An independent tester of [the fix for replaced results](bug-archive-feed-names-a-replaced-result.md) found it by reading. It has been shown against a real replica, but not across a real override: the test renames the draft's history.

**Cause.** An idle archiver keeps its last seal in an empty draft. After an override the draft took the new history's name, and got a new seal only if the archiver caught up before saving it.
A reader took the old seal for the new history's word, though a `resolve` may have changed those results.

**Fix.** A draft loses its seal when its history changes. Release 1.1.0 writes such segments too, so a reader counts a segment's seal for its history only if it is for that segment's last batch.

**Test.** `TestASegmentHasNoSealOfAnEarlierHistory` and `TestASealFromBeforeASegmentsEndConfirmsNoLaterHistory`. Each fails without its half of the fix.

**Cost.** A reader may replay a few more segments, to one that the archiver saved while it had caught up.

# A running archiver stopped at a damaged last segment

**How it showed.** An independent tester of [the fix for replaced segments](second-archiver-breaks-the-chain-after-a-rewrite.md), which caused it, flipped a bit in the last segment during a quiet spell. The archiver exited at the next write. No release has it.

**Cause.** It took any failure to read that segment again for a replacement, and dropped the sound copy in its memory.

**Fix.** It starts afresh only if the segment is missing, or is sound and different.

**Test.** `TestARunningArchiverGoesOnPastADamagedLastSegment`, which fails without the fix.

**Cost.** None.

**Attack.** The finder's script passes on real processes, as does that of the replaced segment.
Another flipped, emptied, shortened, deleted and overwrote the last segment under a real archiver. It went on each time, the newest state could be exported rightly once a later snapshot was saved, and `verify` named each spoilt segment.
But a running archiver raised no alarm for the first three, although it had read them, and no restore can pass such a segment until the next snapshot. [That is fixed](archiver-is-silent-about-a-damaged-last-segment.md).

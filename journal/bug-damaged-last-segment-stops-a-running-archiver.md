# A running archiver stopped at a damaged last segment

**How it showed.** An independent tester of [the fix for replaced segments](bug-second-archiver-breaks-the-chain-after-a-rewrite.md), which caused it, flipped a bit in the last segment during a quiet spell. The archiver exited at the next write. No release has it.

**Cause.** It took any failure to read that segment again for a replacement, and dropped the sound copy in its memory.

**Fix.** It starts afresh only if the segment is missing, or is sound and different.

**Test.** `TestARunningArchiverGoesOnPastADamagedLastSegment`, which fails without the fix.

**Cost.** None.

**Attack.** The finder's script passes on real processes, as does that of the replaced segment. Nobody else has tried to break the fix.

# An idle archiver chained on to a segment that had been replaced

**How it showed.** An independent tester of the archive moved a damaged last segment away, as advised, while a second archiver ran. That one made the next segment follow the old bytes. A restore then stopped ten top-ups short of what the status claimed. Release 1.1.0 does the same.

**Cause.** It checked only that its last segment's name was still there.

**Fix.** If that segment has stood for two seconds, it reads it again before it saves the next, and starts afresh from the store if it differs.

**Test.** `TestAnIdleArchiverFollowsALastSegmentThatWasWrittenAgain`, which fails without the fix.

**Cost.** One more read after a quiet spell. The second archiver also raises its alarm of a flaw, and copies a new snapshot.

**Attack.** Another independent tester showed on real processes that the fix [stopped a running archiver at a damaged segment](damaged-last-segment-stops-a-running-archiver.md). The finder's case passes.

# An undated report of a crowded-out session was not charged

**Found by** an independent review of the stated limits, by a model.

**How it showed.** A session was silent for five minutes while 32 others opened. Its report got 5002.

**Cause.** One limit bounded both the sessions that may hold grants and those that are remembered.

**Fix.** Silent sessions no longer count against it. Up to 128 more are kept, for a day at least.

**Test.** `TestAnUndatedReportOfACrowdedOutSessionIsCharged`.

**Cost.** Up to 4 KB for an account that abandons over 32 sessions a day.

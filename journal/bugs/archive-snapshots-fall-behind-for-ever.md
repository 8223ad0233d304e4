# Slow snapshots left the archive's newest one further and further behind

**How it showed.** With snapshots that took three seconds, every second, the newest was 26 s old after 40 s. There was no alarm.

**Who found it.** An independent review of release 1.1.0.

**Cause.** The keeper saved after each period of logged time that it replayed, however far behind it was.

**Fix.** It saves at the segment that was the last when it set out. On the way there it saves once for each hour of the log, or for ten times what a snapshot takes if that is longer. It is an alarm if one such pass takes three periods, and at least half an hour.

**Test.** `TestSlowSnapshotsDoNotLeaveTheKeeperFurtherAndFurtherBehind` failed without the fix. It no longer sleeps for 40 s: it holds one snapshot up, and requires the next to have all that was logged meanwhile. `TestSnapshotsThatTrailAreAnAlarm` covers the alarm.

**Cost.** Fewer snapshots within a stretch that the archiver catches up on.

**Attack.** An independent reviewer read the fix and the rewritten test, and reran that on busy cores. Nothing was found.

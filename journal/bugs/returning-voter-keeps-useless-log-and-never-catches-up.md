# A returning voter never caught up, because its own old log left no room for the snapshot

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The state grew while a voter was away. On its return it fetched most of the snapshot again and again, and kept 300 MiB of log that nobody needed.

**Cause.** The log that fits was reckoned from the replica's own snapshot, and the one on offer was far larger.

**Fix.** Once a copy that it needs has failed for want of room, the replica sheds all the log behind its own snapshot, until a copy succeeds. It keeps what an archive lacks, and the log after its snapshot, for which it has voted.

**Test.** `TestTheLogGivesWayToASnapshotThatMustBeCopied`.

**Cost.** The first transfer still fails.

# `lost` gave a call the index of a copy that was refused

**How it showed.** A file of calls stopped at a quota, and was run again. After a snapshot and a mistaken `vouch`, `lost` listed 4,096 of its calls at the indexes of their refused copies, with no sign of doubt. Whoever redid the list would put them ahead of commands that had really come first.

**Who found it.** An independent tester of the fixes to `lost`. Another found by reading that `dropped-*.json` could list a file's calls out of order.

**Cause.** Before the snapshot nothing can be replayed, and the snapshot keeps only how far a sequence has got. The first copy that came in turn stood for all. The list of a dropped end did not look ahead at all.

**Fix.** The true index cannot be known: the same log and snapshot result if the first copy ran and the second was refused as out of sequence. So a listed command that has a further lost copy is marked `perhaps_later`, unless its receipt shows that it ran there. A dropped end is now read twice, as the log is for `lost`.

**Test.** `TestADroppedFileIsListedInOrderAndOwnsUpToLaterCopies`, which failed without the fix. In the finder's script, exactly the 4,096 calls with a wrong index are marked.

**Cost.** A command that ran at once and was then resent is marked too, if its receipt has gone.

**Attack.** An independent tester ran three cases on real processes. The 4,096 calls at a wrong index were marked, and no others. `dropped-*.json` was only read.

**Copies after the snapshot.** `perhaps_later` missed those. They are replayed, so their fate is known: one that ran now marks the doubtful copies before the snapshot, and one that was refused marks nothing. `TestResendsAreToldFromLostCommandsBeforeASnapshot` has both cases.

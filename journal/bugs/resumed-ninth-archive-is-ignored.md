# A retired archive that was resumed as a name's ninth was ignored in silence

**Found by** a model's reading of [an earlier fix](ninth-archive-is-ignored.md), and then shown on a replica.

**How it showed.** The archiver said `ready`, though no replica kept log for it or would raise an alarm.

**Cause.** Only a new archive was checked.

**Fix.** The archiver also refuses to resume one that every serving replica ignores.

**Test.** `TestARetiredArchiveIsNotResumedAsANinth`.

**Cost.** None.

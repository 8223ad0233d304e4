# An archiver that was too old spoilt the archive

**Who found it.** An independent test (a model).

**How it showed.** A standby of release 1.4.0 returned after the raise to level 6. Only its replay halted. It went on appending unsigned segments, which no other archiver could follow.

**Cause.** Replicas served the log to any archiver, whatever level it had reported.

**Fix.** A connection remembers the level of its last report, and gets no log while that is below the cluster's. The report itself is still taken, so the archiver's trouble shows as an alarm.

Refusing the report was the first idea. But release 1.5.0 reports level 5 until it has a signed snapshot, so that would have stopped sound archivers during the roll.
For the same reason, one that begins an archive which the replica does not know is still served at level 6.

**What is left.** An archiver of 1.4.0 that begins a new archive at level 6 writes it unsigned. In a ledger that was raised to level 6, an archiver of 1.5.0 that restarts gets no log until it has loaded a sound signed snapshot, since nothing tells it from one of 1.4.0. An independent test of the fix (a model) found that, so the upgrade now replaces the archivers first. A ledger that began at level 6 is spared.
One that restarts also gets no log while it loads its snapshot, which an independent test (a model) showed. Its reports are then those of 1.4.0, so the manual has archivers replaced first.

**Tests.** `standby-archiver.txtar` and `signed-after-a-raise.txtar`.

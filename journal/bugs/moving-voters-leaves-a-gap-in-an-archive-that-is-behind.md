# Moving the voters left a gap in an archive that was behind

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The last move waited for the archiver, and ended 0.6 s after that was started. The leaver had the only copy of 200 MB of log.

**Cause.** The command asked whether a voter that stays knew of the archive. A newcomer's log begins at the snapshot that it copied.

**Fix.** A status says how much of an archive's backlog the replica's log lacks. A removal waits until some voter that stays lacks no more than the leaver.

That still passed over [a leaver that was stopped](removing-a-stopped-voter-leaves-a-gap.md).

**Test.** `TestARemovalWaitsUntilAVoterThatStaysHasTheArchivesLog` and `TestAStatusSaysHowMuchOfAnArchivesBacklogTheLogLacks`.

**Cost.** Such a removal waits for the archiver to catch up. A voter of release 1.3.0 does not say, and is taken to have the log.

# Removing a stopped voter left a gap in an archive that was behind

**Found by** an independent test of [the earlier fix](moving-voters-leaves-a-gap-in-an-archive-that-is-behind.md), by a model. Its kin were found by reading.

**How it showed.** The only voter with the archive's backlog was stopped, and then removed with no wait.

**Cause.** The command waited only on the leaver's own word. It also counted on a halted voter, which gives no log, and passed over a leaver that had only heard of the archive.
And it compared counts of missing batches, though a restarted voter counts those from an older position.

**Fix.** A leaver that does not serve is taken to have all that any archive lacks. Only a voter that serves can take its place, and they are compared by where their logs begin.
`--force`, which may have been given for another reason, says what it risks before it asks.

**Test.** `stopped-voter-with-a-backlog.txtar` and `TestARemovalWaitsUntilAVoterThatStaysHasTheArchivesLog`.

**Cost.** If no voter has the backlog, the removal of a dead one waits until the archiver has gone on past its gap, or the archive is retired.

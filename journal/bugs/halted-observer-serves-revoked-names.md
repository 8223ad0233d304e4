# A halted observer served revoked operators, monitors and observers

**How it showed.** An independent tester of keys halted an observer that still reached every voter. A revoked operator then read, through it, a rehearsal's plan with a record that was written after the revocation.
A revoked observer copied its snapshot, and that of a voter that was cut off.

**Cause.** An observer asked who is revoked only before a few of the operator's RPCs. The peer port had no lease.

**Fix.** An observer that does not serve asks before any request that needs a permission. No replica begins to send an observer a snapshot unless it serves, nor a held plan once its lease is over.
An archiver's report and an observer's request for the status were still answered there, and [have their own entry](revoked-archivers-and-observers-are-answered.md).

Another tester found that a voter which had just woken still sent one (`woken-voter-gives-a-revoked-observer-its-snapshot`), so none begins within three seconds of a stall.

**Test.** `observer-and-revoked-names.txtar`, which fails without the fix. `TestAReplicaThatDoesNotServeGivesAnObserverNoSnapshot` covers the snapshot. `TestAVoterThatHasJustWokenGivesAnObserverNoSnapshot` fails without the wait after a stall.

**Cost.** At such an observer, one request in five seconds waits for the voters, for up to a second. An observer's copy of a snapshot that begins during an election must be tried again.

**Attack.** The second tester worked on real processes. A revoked observer got nothing from a voter that was only cut off. A third only read the fix for a voter that has just woken, and found nothing.

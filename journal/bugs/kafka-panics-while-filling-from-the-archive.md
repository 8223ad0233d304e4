# The exporter panicked when it was stopped while it read from the archive

**How it showed.** An independent tester of the connectors interrupted `rulebook kafka --archive` while it filled in. It panicked, and skipped its last cursor. No write was lost.

**Cause.** The iterator learned that its reader had gone from a context's cause, which the interrupt had already set. So it yielded again.

**Fix.** It keeps that in a variable of its own.

**Test.** `TestAnInterruptedReaderOfAnArchiveIsGivenNoMore`, which panics without the fix.

**Cost.** None.

**Attack.** The finder's script passes on real processes. Another independent tester read the fix, and found nothing. No new case was run.

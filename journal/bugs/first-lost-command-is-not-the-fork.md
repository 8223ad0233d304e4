# Readers were sent to the wrong index after an override

**How it showed.** An independent tester of the connectors lost 20 reads and one write by an override, and resumed an exporter before the first command that `rulebook lost` listed, as we advised. It skipped 20 of 30 writes of the new history.

**Cause.** The list leaves out reads, which take indexes too.

**Fix.** The refusal and the document name the report's `first_index`.

**Test.** A step of `kafka-after-a-restore.txtar` checks the refusal's words, and fails without the fix.

**Cost.** None.

**Attack.** The finder read the fix, and its script then passed on real processes. Nobody else has tried to break it.

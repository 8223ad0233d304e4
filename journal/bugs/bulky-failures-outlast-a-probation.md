# A version outlasted its 101st failure, if those were bulky calls of a file

**How it showed.** An independent reviewer compared the documents with promise 57. In a sequence, 101 calls were answered as failed, and the version stayed on probation.

**Cause.** A call that runs out of memory or fuel by the bulk of its arguments [must not count](caller-undoes-an-upgrade.md), or any caller could undo an upgrade. So it is refused.
But a refusal does not advance a sequence, and would stop its file for ever. There it was answered as failed, and a flag kept it out of the count.

**Fix.** In a sequence it is refused too, as `skipped`, and that one refusal advances the sequence. The flag is gone, so every answer of `failed` counts, and a caller has no new way to make one.
A position counts skipped calls apart, and `call --batch` lists them, saves them in `--answers`, and ends with an error as it does for failures.
We did not answer such a call as declined, since its empty reply would read as real values, such as a balance of 0.

**Cost.** A result changes at level 3, and a sequence that has skipped a call takes eight more bytes in a snapshot. The RPC `Position` has a new field.
The `call --batch` of 1.1.0 does not know the refusal, so by reading it stops at such a line, goes on when repeated, and counts it as failed.

**Test.** `TestEveryFailureOfASequenceCountsAgainstAProbation` and the script `batch-skips` failed before the fix. `TestBulkyArgumentsHoldUpNoSequence` and the script `caller-undoes-upgrade` still hold the file and the upgrade.

**Attack.** An independent tester ran files with bulky lines on three real replicas, and found no bug. The counts outlasted a snapshot and a restart of each replica, and a cluster was restored from an archive that held such a line. The feed showed no skipped call.
The `call --batch` of 1.1.0 did as described above, and every other line ran once. No probation was running in these runs.

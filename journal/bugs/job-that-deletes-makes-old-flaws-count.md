# While a job deleted rows, bad calls failed a sound version's probation

**Found by** an independent test of the probation, by a model, on real replicas. No release had it.

**How it showed.** Calls that every version fails reached keys before the job's sweep did. After 101, the probation had failed.

**Cause.** [The shadow](../a-shadow-for-probation.md) compared its entry, which had been through the job, with the stored one, which had not. So a row that the job deletes looked like one that only the new rules had made.

**Fix.** It compares with the entry as the call met it, after its steps.

**Test.** `probation-x-shadow.txt`.

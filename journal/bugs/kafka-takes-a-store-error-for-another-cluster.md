# `rulebook kafka` took a failure of the store for another cluster's archive

**How it showed.** It was found by reading. If the store failed while the exporter looked for where an archive parts from the cluster's history, it said that the archive was of another cluster or history. An operator who believed that would reset it, and skip writes that the archive holds.

**Cause.** The search dropped every error that was not retryable, so as to pass over credentials without `--read archive`.

**Fix.** It passes over only that refusal. Any other error is given as it is.

**Test.** `TestAFailureOfTheStoreIsNotTakenForAnotherCluster`, which fails without the fix.

**Cost.** None. The exporter still stops, as it does for any failure of the store.

**Attack.** An independent reviewer read the change, and found nothing. It was not tried on real processes.

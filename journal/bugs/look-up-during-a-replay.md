# A look-up could show an old record while its replica rebuilt its state

**How it showed.** Only in a test of the applier, which showed a record at index 5 after it had shown index 9. It has not been seen in a running cluster.

**Who found it.** An independent tester, by reading.

**Cause.** `/v1/record` orders a ping, and then takes the record from the next batch that is released. A replica that forks in between replays its log from a snapshot, and releases old batches again.

**Fix.** A look-up waits for a batch that is no older than what the replica has shown, as the catalog and the index already do.

**Test.** `TestAPeekShowsNothingOlderThanWasShown`, which fails without the fix.

**Cost.** None.

**Attack.** An independent tester read the fix, and found no fault. On three real replicas, through freezes and upgrades, about 1,400 look-ups were each no older than the write before them. No replica forked in those runs, so they show only that ordinary look-ups are unharmed.

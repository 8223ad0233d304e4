# A reader that named no history missed a restore

**How it showed.** An independent tester of the clients read through index 208, and restored the cluster to 105. Resuming with `--after 208`, the reader skipped 100 new writes and kept the undone ones, with no error.

**Cause.** Such a request was refused only after an override. Nothing told a replica that its cluster had been restored.

**Fix.** A restored cluster's id ends in `-restored`. Its replicas, and its archive, then refuse an index above 0 that comes without its history.

**Test.** `kafka-after-a-restore.txtar`, which fails without the fix.

**Cost.** On a restored cluster, every reader that resumes must name the history. A cluster that an earlier release restored has nothing to know it by, and is not covered.

**Attack.** The finder's script passes. Another independent tester tried a real voter, an observer and an archive, with both releases' command lines, and it held. Both saw that a replica of release 1.1.0 in a restored cluster still serves such a reader.

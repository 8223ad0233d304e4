# `status` counted on a witness that had been deleted

**Who found it.** An independent test of faults that other systems have met, by a model.

**How it showed.** After `/dev/shm` was tidied and a voter was lost, `status` called a restart a pause. That restart stopped the cluster.

**Cause.** The voter went on writing through its open descriptor, to a file with no name.

**Fix.** Before each report, a voter checks that the path still names its file, and otherwise makes it again with the latest witness. A lock keeps a save from falling between the two files. If it cannot, it reports no witness, and raises an alarm.

**Test.** `TestAWitnessThatIsDeletedWhileOpenIsMadeAgain`.

**Cost.** Two system calls every 50 ms, and a lock at each save.

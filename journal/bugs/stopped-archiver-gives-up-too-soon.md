# An archiver that was stopped just after an outage did not catch up

**How it showed.** An independent tester ran `new-history.txtar` with random pauses. In three runs of five the archive lacked the last write, although the cluster served when the archiver was told to stop. The replicas still had that log.

**Cause.** A stopping archiver gives up if no replica serves. It went by their last replies, which could be from before the outage had ended.

**Fix.** It gives up only after three more seconds without a source.

**Test.** `TestAStoppedArchiverHearsTheReplicasAgainBeforeItGivesUp`, which fails without the fix. The script is unchanged, and under the same pauses it passed six runs of six after the fix.

**Cost.** With the cluster down, an archiver takes three seconds longer to stop.

**Attack.** An independent tester sent SIGTERM to an archiver that lacked one write, beside three real voters, twice in each of five cases, and found no fault.
With the voters killed or frozen, it warned and ended in 3.1 to 3.3 s. It saved the write and ended within 2.6 s if they had returned while it was paused, were started 0.5 s after the signal, or were thawed 1.5 s after it.
A cluster that returns after the three seconds, a slow store and a large backlog were not tried.

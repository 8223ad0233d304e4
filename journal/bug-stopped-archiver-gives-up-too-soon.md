# An archiver that was stopped just after an outage did not catch up

**How it showed.** An independent tester ran `new-history.txtar` with random pauses. In three runs of five the archive lacked the last write, although the cluster served when the archiver was told to stop. The replicas still had that log.

**Cause.** A stopping archiver gives up if no replica serves. It went by their last replies, which could be from before the outage had ended.

**Fix.** It gives up only after three more seconds without a source.

**Test.** `TestAStoppedArchiverHearsTheReplicasAgainBeforeItGivesUp`, which fails without the fix. The script is unchanged.

**Cost.** With the cluster down, an archiver takes three seconds longer to stop.

**Attack.** Nobody has attacked this fix.

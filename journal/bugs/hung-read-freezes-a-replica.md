# A read of its log that hung froze the replica

**Found by** reading the loop for anything that waits on the outside, by a model.

**How it showed.** The loop read old batches from the disk itself, for a voter or an observer that was behind, an archiver, an operator, or its own replay. While such a read hung, the replica cast no vote, and gave no status. A slow one held up every call.
Setting a damaged log aside also synced a folder on the loop.

**Cause.** Raft's library asks for entries by a call that cannot be put off, and every other reader had been given the same way.

**Fix.** Reads run on a fifth lane. Batches that are not known to be final always stay in memory, and a start loads them. So the library asks the disk only for what it would send, and it accepts getting nothing.
What is on the disk alone is final, so it can be read ahead in stretches that never go out of date. A replica whose read has taken two seconds raises an alarm, hands over the lead, and sends its observers away. It goes on voting and answering.
An archiver or an operator gets an error after ten seconds. The panic that used to unwind the library after a failed read is gone.

**Tests.** `TestALeaderWhoseReadsHangGoesOnVotingAndHandsOver`, `TestAnObserverLeavesAParentWhoseReadsHang` and `TestReadersDoNotPileUpBehindAReadThatHangs`. Every simulation now fails if the loop reads the log.
On real processes, `strace` delayed the leader's reads by 25 s while a voter was 150 MB behind. Release 1.3.0 then answered nothing at that replica. Now it raised its alarm, handed over, and answered.

**Two mistakes.** At first an archiver's read asked the disk for batches up to the last released, which it may not have saved yet, and that halted the replica. Reading the change again found it. `TestAnArchiverReadsOldBatchesFromAReplicaWhoseDiskIsBehind` shows it.
And a finished read prompted the library to send to every voter that was behind, which panicked if that was the leader itself. Seed 81 of `TestStormsAcrossARaise` found that, and `TestALeaderSendsWhatItHasFetchedOnlyToOthers` shows it.

**Cost.** Up to 32 MiB while many replicas catch up. Uncommitted batches are no longer evicted, and Raft bounds those at 64 MiB.

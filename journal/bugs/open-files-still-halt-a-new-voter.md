# A shortage of open files still halted a voter that was new to its machine

**How it showed.** An independent tester of [the earlier fix](out-of-open-files-halts-a-voter.md) starved a voter of files for a second, just as it first proved its disk on a machine. It halted, with the advice to replace the disk.

**Cause.** The small files beside the log are written past the file system that waits.

**Fix.** They wait too: the note of the machine, the dropped batches, the evidence of a fork, the revocations and the voters.

**Test.** `TestAFirstProofOutlastsAShortageOfOpenFiles`, which fails without the fix.

**Cost.** None.

**Attack.** Another independent tester revoked a name, and stopped a real voter and an observer, during a shortage, and found nothing. By reading, the file `removed` and the reading of the dropped batches did not wait.

# A snapshot of a lost history that landed after an override was shown and backed up as the new history's

**How it showed.** In the simulator, a voter returned after a mistaken `vouch`, began to copy a snapshot from a voter of the lost history, and then joined the new one. The copy landed once its commit index had passed it.
Its backup then held 546 commands of the lost history, and none of the 60 payments answered since. If it loaded the copy, it showed the lost digest under the new name.

**Who found it.** An independent review of release 1.1.0.

**Cause.** `SetSnapshot` took any snapshot at or below the commit index for a part of the log. Observers did the same.

**Fix.** Voters and observers check every snapshot that the log does not hold, and halt if the history has not kept it. A backup is never granted while a copy is under way, so none slips in before the check.
They also halt for the reverse: a snapshot from a higher era, beside a log with final batches which that history lacks.
We first checked that only as the snapshot landed. Seed 1265 of `TestWideReckless` then gave an observer a rival's snapshot before its log had a batch to contradict it, so the check now runs as the log grows.

**Test.** `late-copy-is-backed-up.txt` and `late-copy-is-loaded.txt` failed without the fix. `TestASnapshotThatContradictsTheLogPartsTheReplica` and `TestARivalsSnapshotPartsTheReplicaOnceItsLogGoesOn` cover observers and the reverse case. The planted bug is `late-copy-unchecked`.

**Cost.** Such a replica needs `rulebook rejoin`, although its log is sound. That was already so for a copy beyond the commit index.

**Attack.** An independent reviewer read both checks for a false halt after a lost log, a wiped disk and a later override, ran new seeds of the reckless storms, and found no fault. By reading, a snapshot that was copied from a follower of an override which then came to nothing could halt a sound replica. That was not run.

# A voter whose admission was lost exited as removed, with the only copy of answered commands

**How it showed.** After a mistaken `vouch`, the newer voter exited within a second, and advised deleting its folder. `lost` and `salvage` could not reach it.

**Who found it.** An independent review of release 1.1.0.

**Cause.** The new history's list lacked it, which counted as a removal. No leader spoke to it, so it never learned that its log contradicted the cluster's.

**Fix.** A voter that serves now gives its history in each handshake, even with a refusal. One whose final batches that history has not kept parts, as it would on a leader's message. A voter that has parted never exits as removed, so that also covers one that was removed in the new history. `rejoin` refuses a replica that is no member, and no message advises deleting a folder.

**Test.** `lost-admission-hides-commands.txtar`, which fails on the commit before the fix. It now also salvages, and tries to rejoin, and its `vouch` passes `--accept-loss`, which it now needs. `mistaken-vouch-loses-a-voter.txt` required the exit, and now requires the halt, with an untouched disk.
The first reproduction now needs `--accept-loss` on its `vouch`, and passes with only that change.

**Cost.** If every voter that serves runs 1.1.0, such a voter only raises an alarm, and `lost` refuses it.

**Attack.** An independent reviewer found in the simulator that the fix let [any voter's key halt a replica with a forged history](keys-that-no-list-ends.md), even a learner's or one on no list. Now only a voter on the replica's own list can, or those whose word would remove it anyway. The script was run again after that change.

# Old disks from before a cluster grew served by themselves, and lost an answered write

**Who found it.** An independent test (a model) of disks and power cuts. The limit was known, but the guarantees did not state it.

**How it showed.** Three voters grew to seven. After a power cut the first three returned first, on two old disks and an empty one. They answered 101 for a balance of 1,101, and no alarm said so when the other four came back.

**Cause.** A quorum was counted among the voters that the disks knew, and those three were all of them.

**Fix.** [Rule 19](../evidence-of-later-voters.md): a note of the voters outside the disk, and no quorum of earlier voters against any such evidence. A second ledger that formed without evidence halts when a later voter reaches it.

**Test.** `TestOldVotersFormNoQuorum` draws old and empty disks from before every change. The stories `first-voters-*.txt`, `vouch-sets-the-note-back.txt` and `vouch-goes-to-a-later-voter.txt`, `first-voters-on-old-disks.txtar`, and Spin with `NOTES`.

**Cost.** A voter writes `voters.json` in its folder of credentials, and does without if that is read-only.

# An archiver left a gap although most voters had kept the log for it

**How it showed.** An independent tester of the operator's tools replaced one voter's disk while the archiver was down. The archiver returned while it reached only that voter, and at once skipped to its snapshot. A power cut did the same in one attempt of eight.

**Cause.** The archiver waited only for a replica that this process had seen serving in the last minute. One that it had not reached yet, or that was still joining, counted as if it had dropped the log.

**Fix.** Only a replica's own word shows that it lacks the log. The archiver makes no gap until a majority of the voters has said so, and says in its alarm whom it waits for. It then gives the others a minute, and as long for the list of voters if it has none yet.
It does not wait for a minority for ever, since one dead voter would then stop the archive, and all that follows would be lost to it too.

**Test.** `TestNoGapIsMadeWhileOtherVotersMayHaveTheLog`, five of whose six cases fail without the fix.

**Cost.** A true gap may be a minute longer. An archiver that needs a gap, and cannot reach most voters, saves nothing until it can.

**Attack.** Another independent tester replaced two of three real disks. There was no gap with the third voter away for 45 s, and one at 75 s, as documented. An archiver that was given only a rebuilt observer made none.

# The commands took a withheld status for a true one

**How it showed.** An independent tester of keys ran `rulebook level` with a caller's credentials in an outage, and was told of level 0. It came from [the fix that withholds that status](revoked-name-at-a-replica-that-reaches-nobody.md).

**Cause.** Nothing marked the status as withheld, so its zeros passed for facts.

**Fix.** It has the field `brief`. The commands treat such a replica as one that did not answer, and show its reason.

**Test.** `lost-revocation.txtar`, which fails there without the fix.

**Cost.** One more field in the status.

**Attack.** Another independent tester ran the commands against real replicas that withheld their status, and found nothing.

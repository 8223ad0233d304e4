# A replica that reaches no voter still obeys a revoked name

**Open.**

**How it showed.** A voter was cut off from the others' peer and client ports, and two names were then revoked. The revoked operator copied its snapshot. The revoked caller read its status, and within the first ten seconds its snapshot too.

**Cause.** No word of the revocation can reach it.

**Fix.** None. To that replica, a revocation that it has not heard of looks just like the loss of every other voter. It could only refuse everyone, and then no operator could `vouch` or `salvage` when those are needed, nor any monitor say why the cluster has stopped.
What it gives out is no later than the cut. A halted replica that restarts has also forgotten [what it had only heard](bug-one-voters-word-revokes-for-good.md). `rulebook revoke` names the replicas that have not confirmed, so that an operator can stop them. It does not wait out the callers' ten seconds.

**Test.** `TestARevokedNameGetsNothingFromAReplicaThatReachesNobody` is expected to fail.

**Cost.** None.

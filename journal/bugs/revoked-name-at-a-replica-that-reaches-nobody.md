# A replica that reaches no voter still obeys a revoked name

**A limit,** for operators and monitors.

**How it showed.** A voter was cut off from the others' peer and client ports, and two names were then revoked. The revoked operator copied its snapshot. The revoked caller read its status, and within the first ten seconds its snapshot too.

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** No word of the revocation can reach it.

**Fix.** A caller needs nothing from a replica that does not serve, so its ten seconds now cover the status too. Only credentials that can do nothing but read the status are exempt, beside operators.
Refusing the `Status` RPC outright made an archiver give up at its start, so that answers with the replica's name, state and reason alone.
`rulebook revoke` waits out those seconds if a replica has not confirmed. The RPC answers at once, and the command cannot wait for an observer that nobody names.

The rest has no fix. Take two runs in which a replica is cut off at the same moment. In one, the others revoke an operator. In the other, they are destroyed. The replica gets the same packets in both, so it answers that operator alike.
In the second it must obey, or nobody could `salvage` what is left. So it obeys in the first. The same goes for a monitor, which must be able to say why the cluster has stopped.
A lease on operators would end just when it was needed. Asking for the authority's key would only move the problem to a key that cannot be revoked at all.
What the replica gives out is no later than the cut. A halted replica that restarts has also forgotten [what it had only heard](one-voters-word-revokes-for-good.md). `rulebook revoke` names the replicas that have not confirmed, so that an operator can stop them.

**Test.** `TestAReplicaWithoutAMajorityShowsItsStatusOnlyToMonitorsAndOperators` fails without the fix, and the audit's `outcast` now requires the refusal. `revoke-waits-for-a-cut-off-replica.txtar` has the command.
`TestAReplicaThatReachesNobodyGivesARevokedCallerNoRecords` holds both sides of the limit.

**Cost.** With a caller's credentials, such as `prod/caller`, the status, metrics and console of a replica that does not serve give only its reason. A revocation takes 13 s while a replica is down.

**Attack.** An independent tester sent 18,756 requests with 22 keys to real replicas in nine states, and ran directed cases. That found holes at [halted](halted-observer-serves-revoked-names.md) and [paused](paused-observer-renews-its-lease.md) observers, and [a status that misled the commands](brief-status-reads-as-level-0.md).

# A cut-off replica gave a revoked caller the feed and every record

**How it showed.** Fifteen seconds after a revocation, a voter that was cut off gave the revoked caller its feed and its snapshot.

**Who found it.** An independent review of release 1.1.0.

**Cause.** Neither needs a majority, and the only check was the replica's own copy of the revoked names.

**Fix.** A replica that has not served for 10 s, or not since it started, gives only operators the feed, a snapshot, the released log or a rehearsal's plan. Open feeds and copies are checked at each part.
The status stays readable, for monitoring. Operators are exempt, since `vouch` and `salvage` must work with no majority.

**Test.** `TestACutOffReplicaGivesARevokedCallerNoRecords`, which failed without the fix. It cuts only the peer ports, so [asking the voters](halted-replica-never-learns-of-revocations.md) now passes it too. `TestAReplicaThatHearsNobodyGivesRecordsOnlyToOperators` holds the lease alone.

**Cost.** While no replica serves, a reader of the feed or an archiver that is more than 10 s behind gets the rest only once a majority is back.

**Attack.** An independent reviewer read which requests give out records, and found a check in each. With the client ports out of reach too, a run showed [what remains](revoked-name-at-a-replica-that-reaches-nobody.md).

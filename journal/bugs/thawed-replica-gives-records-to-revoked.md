# A replica that had been frozen gave a revoked caller records as it thawed

**How it showed.** An independent tester froze a real voter and an observer, revoked a caller, and let them go on after `rulebook revoke` had returned. For up to 0.2 s the caller still got data there: on open feeds, from a look-up that was under way, and once by a new request.

**Cause.** The lease was checked at the wrong moments. The feed checked it after sending each part, and a look-up, a read of the log and a rehearsal's plan only before they began.
And a voter renewed it as soon as it heard a majority, which is before it has executed what it missed.

**Fix.** Each of them now reads the records, then checks the lease and the revoked names, and then sends. So what leaves was held while the lease ran. The mark that ends a feed leaves out the part that was withheld.
A voter, like an observer, renews no lease for three seconds after a stall of over two. By then it has caught up, or no longer serves.

**Test.** `TestAVoterThatThawsAfterItsLeaseGivesACallerNoRecords` fails in all three ways without the fix. The log and the plan have no test of their own.
On real processes, the tester's case leaked in two of three thaws before the fix, and in none of six after it. Those runs did not repeat the new request.

**Cost.** For three seconds after a stall that outlasts the lease, a voter gives callers no records, and only operators and monitors its status. Calls are not affected.
Bytes that passed the check before a freeze may still arrive after it, as may those in a socket.

**Attack.** An independent tester read the feed of three real voters and an observer over gRPC, HTTP/1.1 and HTTP/2, under load, and found no bug. Each replica in turn was frozen past its lease while one of its readers was revoked, and then the majority was taken away.
In a second run, the lease ended while slow readers were in the middle of 150,000 writes. Every reader resumed from its last write or mark, and got each write once and in order. No revoked reader got a write that was made after its revocation.
The look-up, the log and the plan were only read. So was the last part that gRPC sends to name new voters, which carries the withheld writes with their mark, or is withheld too.

# A replica that reached nobody answered revoked archivers and observers

**How it showed.** An independent tester of keys cut a voter off, and revoked an archiver and an observer. The first still learnt how far its log went, and the second read its status.

**Cause.** An archiver's report was exempt from the ten seconds' lease. An observer's grant is that of a monitor, and so it was exempt too.

**Fix.** Both now need the lease. Such a replica cannot tell a revoked name from another, so it gives them all only what they need to stay safe:

- An observer gets the brief status, with the history's name and the revoked names. Without those it would itself go on obeying a revoked operator while no voter serves.
- An archiver is refused. The code is `remembered` if the replica knows of an archive in that place, so that none is begun in a folder that is not mounted.
  The report is still noted, since log that is let go can never be archived. So a revoked archiver can make that one replica keep log until it hears of the revocation.

**Test.** `TestRevokedArchiversAndObserversGetNothingFromAReplicaThatReachesNobody` was expected to fail. It passes with its checks unchanged, and has gained those of what is still given.

**Cost.** An observer's console shows only an error for a replica that has not served for 10 s, and not its reason: ask a voter's.
An archiver no longer learns that such a replica has dropped the log that it lacks, so it may wait a minute longer before it gives that up.

**Attack.** An independent tester ran real archivers, of this release and of 1.1.0, through lost and frozen majorities, power cuts and `vouch`. No archive got a gap or stalled, even with more log waiting than replicas keep unasked.
With this release's archiver, none began in an unmounted folder, nor where only halted voters remembered one, until it was retired there too. A true gap was given up after a minute, while one voter did not serve.
Restarted observers of this release heeded revocations that only one voter without a majority knew of, and followed a change of most voters. One of 1.1.0 went on showing its status to those names while it did not serve.
A voter that had not heard gave a revoked observer only the brief status, on fourteen paths that were tried.

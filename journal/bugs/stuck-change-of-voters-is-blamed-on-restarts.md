# A change of voters that lost its new majority was blamed on restarts

**Who found it.** An independent test of the core, by a model.

**How it showed.** A voter died just as a removal was appended. `status` said that too many voters had restarted, and `vouch` succeeded and did nothing.

**Cause.** Any missing quorum among a reachable majority was put down to unproven disks.

**Fix.** If the voters in reach are no majority on both sides of the change, whatever their disks, the status says so, and `vouch` is refused.

**Test.** The story `removal-loses-its-new-majority`.

**Cost.** None. The cluster still waits for that voter, since the change may have been committed.

# A halted replica never learned of a revocation, and gave the revoked name all later data

**How it showed.** A voter that could not run a new version went on saving the log and fetching snapshots. It gave both to names that had been revoked since it halted.

**Who found it.** An independent review of release 1.1.0.

**Cause.** It learned the names only from its released state, which no longer advanced, but served what was on its disk, which did.

**Fix.** A voter that does not serve asks the other voters for their revoked names every second, at their client ports. It holds them [in memory until it serves](one-voters-word-revokes-for-good.md), and closes their connections at both of its ports. It believes only a voter's certificate, and only a voter that serves or shares its history.
Any replica that does not serve, an observer too, has asked within the last 5 s before it acts for an operator. Callers are also held off by [the lease](cut-off-replica-gives-records-to-revoked.md).
We did not put the names in the voters' reports, since observers get those only from other observers.

**Test.** `TestAHaltedReplicaShutsOutARevokedName` (`long`), which failed without the fix.

**Cost.** Six requests a second from each voter that does not serve. An operator's request to a replica that does not serve may wait up to a second for silent voters. A revoked operator keeps its access there for up to a second, or five at an observer. No format changes.

**Attack.** An independent reviewer read the fix, and found no way round it. No new attack was run. A second found that saving the names was [a new bug](one-voters-word-revokes-for-good.md).

# The archiver removed the only snapshot beyond a flaw

**How it showed.** A segment was damaged or missing, and a snapshot that the archiver had built lay beyond it. Two snapshots later the archiver removed that one,
and the indexes from there to the next that stayed could no longer be restored: up to an hour of them.

**Who found it.** An independent tester, on real processes. It broke promise 36.

**Cause.** Snapshots were thinned to one an hour by their names alone, on the assumption that the log fills in between. Only a copy from the cluster was spared.
So even the snapshot that the archiver saves [to get past a damaged last segment](archiver-is-silent-about-a-damaged-last-segment.md) went.

**Fix.** Before it thins a snapshot out, the archiver reads the log from the last one that stays, and checks every segment and its link to the one before.
If that earlier snapshot is the oldest, or a copy, it reads that too. After any failure the later one stays, with a warning in the log.
A mark in the snapshot's name would have cost less, but the archiver does not know of damage behind it.

**Test.** `TestThinningLeavesTheSnapshotBeyondAFlaw` fails without the fix for a missing, damaged, foreign or unreadable segment, and for a damaged oldest snapshot. It also checks that a sound archive is still thinned.
On real processes, an export of an index beyond a damaged segment failed before the fix, and now succeeds.

**Cost.** With the default flags, each segment is read 2.5 times more, at `--snapshot-rate`, while the archiver's own replay waits. That grows with the number of snapshots in an hour.
In the archive's first hour, and always if `--keep` is under an hour, each thinning reads one snapshot too. Neither was measured at full size.

**Limits.** Damage that comes after the thinning still costs the indexes up to the next snapshot.

**Attack.** On real processes the first case now passes, and two archivers that were paused, killed and stopped at random still thinned a sound archive.
A second tester found a regression: an archiver that restarted with a snapshot due was not ready until it had thinned. With 147 MB of log at `--snapshot-rate 4MB` that took 78 s, against 1 s before the fix. A stop in that time took 10 s, and warned without cause.
Thinning now waits for the next snapshot whenever the keeper has yet to catch up, and the same case takes 1.5 s. `TestThinningWaitsUntilTheKeeperHasCaughtUp` fails without that. So an archiver that is always stopped as soon as it is ready may never thin.

**Two more unchecked removals.** A snapshot that had aged out of `--keep` went without a look at the next, and one that stayed because of a flaw was not read before the next was thinned out.
Now the snapshot that is to become the oldest is read first, and so is each one from which others are thinned. That is two more snapshots read in an hour, with the default flags.
`TestNoSnapshotGoesOnTheWordOfADamagedOne` fails without either.

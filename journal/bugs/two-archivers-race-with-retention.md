# With `--keep 0`, the slower of two archivers could leave a snapshot without its log

**How it showed.** One archiver saved and pruned while another was saving. The slow one's snapshot then lacked its segments. If that was a copy from the cluster, it also replaced the only snapshot that worked.

**Who found it.** An independent review of release 1.1.0.

**Cause.** A snapshot was named without a look at its first segment. A copied one started from the segment at which the copy was decided on, so a later snapshot could need an earlier segment.

**Fix.** A copy now waits for the segment that holds its position. A snapshot is named only if its first segment can be read. For the race that is left, each archiver lists after it has named, so one sees the other: the slow one removes its own snapshot if a newer one makes it needless. No log is pruned until a snapshot is as old as `--keep`. Two archivers with different `--keep` can still race within that one moment, which leaves a needless snapshot without its log until the next prune. Two real archivers under pauses and kills then showed a third way. A paused one writes a segment again at a pruned number, its keeper runs that, and took the next for foreign, four times in 150 s. A flaw just after a pruned segment now only makes the keeper load the newest snapshot, and `verify` begin again.

**Test.** `TestAnArchiverThatWasOvertakenLeavesTheArchiveSound` failed without the fix, in both cases. So did `TestASegmentAmongThePrunedIsNoFlaw`, for the third.

**Cost.** One more segment is read for each snapshot. An archiver that is stopped goes on reading the log until its first snapshot is saved, within its ten seconds.

**Attack.** An independent reviewer read the order of naming, listing and pruning, reran the tests several times on busy cores and under the race detector, and found nothing. No new stress with real processes was run.

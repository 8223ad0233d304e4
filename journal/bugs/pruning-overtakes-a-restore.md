# A restore failed if the archiver pruned what it had chosen

**How it showed.** A restore or an export listed the snapshots, and the running archiver removed the chosen one before it was read. The command failed, or reported a missing part, although the archive was whole.

**Who found it.** An independent tester, on real processes.

**Cause.** Only [`verify`](verify-fails-on-a-live-archive.md) told pruning from a flaw. The same went for the log after the snapshot, which a short `--keep` removes while a large state loads.

**Fix.** If a snapshot cannot be loaded and is no longer listed, `Load` chooses again from the new list. If a segment is missing that no snapshot needs any more, a restore or an export begins again.
`feed --archive` may have printed lines by then, so it stops, and says that the log was pruned.

**Test.** `TestALoadListsAgainIfItsSnapshotIsPruned` and `TestARestoreBeginsAgainIfItsLogIsPruned` have an archiver prune on cue. Both fail without the fix.
On real processes, with `--keep 0` and a snapshot every 3 s, four exports of ten failed before the fix, and none after.

**Cost.** One more listing after a failure.

**What failed.** The first form began again without limit. On real processes, beside an archiver with `--keep 0` and two snapshots a second, an export never ended, since the log always went before the state had loaded.
It now fails after five tries, and says to keep more or to stop the archiver.

**Attack.** A second tester ran `verify` and an export 14 times beside two archivers with `--keep 3s` and a snapshot every second, while they and the replicas were killed. None failed. Reading found no way for a real flaw to pass as pruning, since the next try meets it again or starts beyond it.

# `salvage` stopped at a damaged segment whose commands the survivor held

**How it showed.** It was [a known cost](salvage-ignores-a-longer-archive.md) of comparing the archive. A segment is damaged, the survivor has its commands, and the archive goes on beyond the survivor's log.
A restore stopped at the flaw, and `salvage` at the log's end, with a warning. Nothing gave the later answered commands, though every one was on a disk.

**Cause.** A flaw counted as the archive's end.

**Fix.** `salvage` looks beyond the flaw for the first sound segment of the survivor's history that ends later than the survivor's data, by Raft's order ([beyond.go](../../internal/archive/beyond.go)).
If the survivor holds the batch before it, or a snapshot within it, the replay goes on through the archive from there, and is checked by its seals. All of that is final, and replaces any other end of the survivor's log.

**Test.** `damaged.txtar`, on real processes, which fails without the fix. It has a survivor with the log, one with only a snapshot, and a second flaw.

**Cost.** It reads the segments after the flaw, one at a time. It stops with the old warning at a flaw that the survivor does not cover, and where the archive goes into another history.
If the survivor lacks the log from the flaw to its snapshot, the state is whole, but those writes are in no feed. It says so.

**Attack.** An independent tester damaged or deleted each segment in turn, and some pairs, on real processes: about 90 salvages.
The survivor had a stale unfinal tail, with and without a later snapshot, or had missed a migration, or was on either side of a `vouch`, or covered a real gap.
Each that passed a flaw dropped the stale tail. Its state and feed matched the undamaged archive's, though for the gap only the indexes and counts could be checked. Each that stopped short warned or refused.
It needs the very batch before the sound segment, so it stops, with the warning, even if the survivor lacks only a batch with no commands. Where it stops at another history, the warning blames the flaw. S3, a `resolve` and an archiver that prunes meanwhile were not tried.

# `backup` and `export` failed on one replica's fault, or hung on it, although the others could serve

This was found twice, as `backup-never-tries-another` and `backup-stays-with-a-bad-replica`.

**How it showed.** With one follower that could not write a snapshot, every backup failed. With the source frozen, the command neither ended nor said anything.

**Who found it.** An independent review of release 1.1.0.

**Cause.** A replica's own failure has the code `cannot`, which is not retryable, and the command stopped at it. And a copy had no limit of any kind.

**Fix.** The commands turn to the next replica after `cannot`, and after a file that fails its checksums. The client gives up on a replica that shows no life for 30 s, which also covers `salvage`, `lost` and the archiver.
Until the first part, which can take minutes, an answer to a request for the status counts as life. After it only parts do, and the time that the reader takes is not counted.
A replica whose disk hangs still answers such requests, so it fails the backup itself once it has written nothing of a snapshot for three minutes.

**Test.** `backup-elsewhere.txtar` and `backup-tries-another.txtar`; among the long scripts, `backup-frozen.txtar` and `backup-leaves-frozen.txtar`; and `TestABackupWaitsForASlowSnapshotAndNotForAStuckOne`.

**Cost.** A link must carry one part, of 256 KiB, in 30 s.

**Attack.** An independent reviewer read the timers, and what a second try does to a file that was half written, and found nothing. A copy is taken for silent if one part, of 256 KiB, takes 30 s, so a link must carry 9 kB/s. Only its own tests were run, and `backup-leaves-frozen.txtar` has its first limit of 75 s again.

# A salvaged feed began after the archive had ended

**How it showed.** An independent tester of [the file of salvaged writes](salvaged-tail-reaches-no-reader.md) lost the archiver with the first site. The others served on and wrote a snapshot, and then a second site went. Ten top-ups were in neither the archive nor that file.

**Cause.** `salvage` replays from the survivor's snapshot. The survivor keeps the earlier log for the archive, but an archiver reads only from replicas that serve.

**Fix.** `salvage --archive` replays the archive to its end, and then the survivor's log up to its snapshot. `FILE.feed` begins with those writes. The state must then have the snapshot's digest, or nothing is salvaged. Without the flag, it warns.

The warning no longer says where the archive ends. A replica saves that only every ten seconds, so after a restart it said index 0 for an archive that ended at 10.

**What we rejected.** An archiver could read from a replica that does not serve, but that one may hold a lost history. And `salvage` could open the archive that the status names, but any reader of backups can put a name there.

**Test.** `TestASalvagedFeedBeginsWhereTheArchiveEnds`, which fails without the fix. Its survivor restarts.

**Cost.** One more argument, and the time to load and replay the archive. The two states are never in memory together. If no survivor has kept the log, nothing can give those writes, and a reader of the file is told of the hole.

**Attack.** An independent tester found no hole on real processes: with an archiver that ran to the end, one that had stopped five versions earlier, a damaged segment, and a `vouch` after the archive's end.
But where the archive reached further than the survivor's log, `salvage --archive` left out ten answered top-ups that the archive held, and did not say that it held them. S3 was not tried.

# A salvaged feed may begin after the archive has ended

**This bug is open.** No record is lost, but readers of the feed cannot get some writes.

**How it showed.** An independent tester of [the file of salvaged writes](bug-salvaged-tail-reaches-no-reader.md) lost the archiver with the first site. The others served on and wrote a snapshot, and then a second site went. Ten top-ups were in neither the archive nor that file.

**Cause.** `salvage` replays from the survivor's snapshot. The survivor keeps the earlier log for the archive, but an archiver reads only from replicas that serve.

**What we did.** `salvage` warns of the hole.

**What is left to try.** An archiver could take the released log of a replica that does not serve, when an operator says so. We had no time to try that.

**Test.** `TestASalvagedFeedBeginsWhereTheArchiveEnds`, which is expected to fail. It checks the warning first.

**Attack.** The finder saw the warning on real processes, and none without a hole. After the survivor had restarted, it gave index 0 for an archive that ended at 10.

# A running archiver did not notice that its archive had gone back

**How it showed.** An operator put back an earlier copy of an archive's folder, while its archiver ran. The lag stayed at 0.3 s, with no alarm, and the archiver stopped with status 0.
But an export reached index 88 of 12,597. Moving an archive under load, by copying it and swapping the folders, left a hole in the same way: 84 of 838.
And an archive that vanished while no command came was shown as up to date, until the next ping.

**Who found it.** An independent tester, on real processes.

**Cause.** The shipper looked for its last segment only after it had written the next, and took its absence for pruning. The keeper had already run the lost segments, so it never met the hole.
If the store's log had become shorter, the keeper slept until the new numbers passed the old.

**Fix.** The shipper looks for its last segment before it writes, and twice a second while the cluster is idle. So it reads the lost log again, if the replicas still have it.
Once the store has lost a segment, the keeper forgets its state and starts again from the store, as after a restart. It then meets any gap, raises the alarm, and saves a snapshot beyond it.

**Test.** `TestAnEarlierCopyThatIsPutBackIsFilledUp`, `TestASegmentThatGoesWhileTheNextIsWrittenIsAnAlarm` and `TestAnArchiveThatVanishesInAQuietSpellIsAnAlarm` fail without the fix. The tester's three cases now pass on real processes.

**What failed.** The first form counted the archive as whole again before the shipper had caught up. An existing test caught that.

**Cost.** One more request to the store twice a second, and loading a snapshot after each such loss.

**Attack.** A second tester ran both first cases again on real processes, and they passed. Two archivers with `--keep 3s` were then paused, killed and stopped at random for 100 s. One of them took the other's pruning for a loss, which cost a warning and a load, and no alarm. Every stop took about a second.

**Second attack.** Another tester reran the three cases on real processes, and they pass. So did two archivers with `--keep 0` that were paused in turn, or had earlier copies put back, busy and idle.
If the folder is away at SIGTERM, even an idle archiver now waits its 10 s, warns, and leaves the alarm standing. S3 was not tried. Two faults showed, and both are fixed:

- Another archiver's pruning, or a folder that was away for a moment, was taken for a loss. With `--keep 0` and a snapshot each second, two archivers warned and loaded their state again 16 times in a minute, and now never do (`TestASegmentThatWasPrunedOrBrieflyAwayIsNoSetback`).
- An idle archiver filled the copy up, but did not mark its end again. With the last segment then removed, `verify` passed, and an export reached index 42 of 128. Both now fail, and `TestAnEarlierCopyThatIsPutBackIsFilledUp` checks the mark.

# After a `resolve`, a quiet cluster's archive could not be restored for minutes

**How it showed.** An independent tester resolved a fork of three real voters for results that a replay does not give, and made one more write. The archive had an alarm, and gave neither command for five minutes.

**Cause.** The archiver goes on from a snapshot beyond the segment that it cannot replay. It waited for a later segment, which a quiet cluster gets from a ping after five minutes, and then for a replica's turn to write a snapshot.
It did the same after a damaged segment. The tests had traffic, and frequent snapshots.

**Fix.** After either, it pings at once if there is no later segment. If no replica has a snapshot that is new enough, it asks one for a backup.

**Test.** `TestAQuietArchiveGetsPastResultsThatDiffer` fails without the fix. On real processes both commands could then be exported within seconds.

**Cost.** A ping, or a few if segments are written again, and one more snapshot at one replica, at most once in each `--snapshot-every`. After a second flaw within that time, or if that backup fails, it waits as before.

**Attack.** An independent tester repeated the case with credentials that have only `--read archive,status`: with one archiver, with two, with one that was restarted, and with one that was told to stop at the flaw.
Both commands could be exported each time. Each archiver took one backup, and the log then stood still. With a read-only store, a stop ended after its ten seconds.
But while the store took no segment, the archiver pinged about once a second, which is more than the cost above. That ended when the store returned.
After an answered ping, it now sends another only once the saved log has changed (`TestAnArchiverWhoseStoreIsDownStopsPinging`, which fails without that).
At first it sent no other at all, which [could leave it waiting](one-ping-leaves-the-keeper-waiting.md).
In one run on a crowded machine the archiver ended, or stood still, after a pause, and logged nothing. That was [probably SIGHUP](paused-archiver-ends-without-a-word.md).

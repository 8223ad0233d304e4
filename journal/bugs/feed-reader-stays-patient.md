# After an outage, a reader of the feed stayed long with a silent replica

**How it showed.** An independent tester saw a patience of 15.6 s, where the documents say 0.6 s, and found why by reading.

**Cause.** Patience grows with each round of replicas that brings nothing, so that a slow link can bring a large part. The connection that then succeeded kept it for good, and so did the rest of that round.

**Fix.** After each part, patience falls to twice what that part took, and no lower than 0.6 s. The next replica gets 0.6 s again.

**Cost.** A slow link whose parts differ much in size was dialled again so often that [its reader fell behind](slow-feed-reader-falls-behind.md). Patience now follows the slowest part.

**Test.** `TestAReaderIsPatientOnlyWithASlowLink`, which waited 13 s without the fix.

**Attack.** Another independent tester read the change, ran the client's tests under the race detector, and found nothing. It was not attacked on real processes.

# A request to S3 that had ended could read the body of its next try

**How it showed.** The race detector failed `TestARequestThatStandsStillIsGivenUp` once, on a busy machine.

**Cause.** Package http may go on reading a body after its request was cancelled. The S3 library rewinds the same reader for the next try, so that try could lack some bytes. Its length and checksum would then have failed it.

**Fix.** Our transport ends the reads of a body when its request fails, or its answer is closed.

**Test.** `TestARequestThatHasEndedTakesNoMoreOfItsBody`.

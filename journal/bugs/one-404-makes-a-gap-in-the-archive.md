# One 404 from a balancer made a gap in the archive

**How it showed.** An independent tester of the operator's tools put a proxy before the S3 server, which once said "404 page not found". The archiver took its last segment for lost, and skipped ten answered top-ups for good.

**Cause.** The S3 library takes any 404 for a missing object. And the archiver believed that even of a segment that it had just listed.

**Fix.** An object is missing only if the answer holds S3's own error. A HEAD has no body, so a GET confirms it. The archiver goes on without a last segment only if a snapshot alone names it.

**Test.** `TestOnlyTheServerItselfCanSayThatAnObjectIsMissing` and `TestALastSegmentThatIsListedIsNeverTakenForLost`. Each fails without its half of the fix.

**Cost.** One more request for an object that is not there.

**Attack.** The finder's script passes. Another independent tester ran two real archivers through 123 bare 404s, and lost, late and cut replies. Sixteen exports were right, and twelve failed with an error.
A third had a proxy answer 336 requests of five methods with five kinds of 404, some after the server had obeyed them, and killed the archiver meanwhile. The archive passed `verify`, and its export held all 4,135 answered writes.

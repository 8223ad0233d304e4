# A replica that stood still calls a sound request bad

**How it showed.** An independent tester sent calls over HTTP/1.1, with each body 60 ms after its headers, and paused the replica between the two for 11 s.
Some then got 400 `bad_request`, which is not retryable, so their callers would give up. None ran. After a pause of 5 s, all got 200.

**Cause.** The 10 s for reading a request run on while the process stands still. When it wakes, the timer races with the body that lies in its socket. `postCall` took any failure to read for the caller's mistake.

**Fix.** A body that was not read in time is refused as `timeout`, which is retryable, with `unknown` false.

**Test.** `TestABodyThatIsNotReadInTimeMayBeSentAgain` fails without the fix. In the tester's case, 12 to 16 of 40 calls got 400 before, and none in three trials after.

**Cost.** A caller that really is that slow is told to try again.

**Attack.** An independent tester sent a real replica bodies that were absent, dripped, a byte short, chunked, or behind `Expect`. Each got `timeout` and a closed connection, and none ran, nor did a late body that was itself a request.
A body that was cut off or badly chunked is still `bad_request`. With 300 stalled bodies, other calls took at most 28 ms. Over two pauses of 11 s, 19 of 80 calls got `timeout`, the rest 200, and the balance agreed.
HTTP/2 resets a late stream, as before, and its 20 calls across the pauses all got 200.

**The last case.** A chunked body that stalled before its very last line was still `bad_request`, since Go's server hides the cause. Matching the text of Go's error passed the test, but would break with its wording.
Now every body that does not arrive whole gets `timeout`, whatever the cause, since nothing ran. A caller whose chunks are malformed is told to try again, and the message has Go's error. `TestAChunkedBodyWhoseLastLineIsLateMayBeSentAgain` failed before.

# A replica that stood still calls a sound request bad

**How it showed.** An independent tester sent calls over HTTP/1.1, with each body 60 ms after its headers, and paused the replica between the two for 11 s.
Some then got 400 `bad_request`, which is not retryable, so their callers would give up. None ran. After a pause of 5 s, all got 200.

**Cause.** The 10 s for reading a request run on while the process stands still. When it wakes, the timer races with the body that lies in its socket. `postCall` took any failure to read for the caller's mistake.

**Fix.** A body that was not read in time is refused as `timeout`, which is retryable, with `unknown` false.

**Test.** `TestABodyThatIsNotReadInTimeMayBeSentAgain` fails without the fix. In the tester's case, 12 to 16 of 40 calls got 400 before, and none in three trials after.

**Cost.** A caller that really is that slow is told to try again.

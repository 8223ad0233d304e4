# A key with a space at its end ran twice

**How it showed.** An independent tester sent one top-up with the header `Idempotency-Key: order-81  ` over HTTP/1.1, and again over HTTP/2. It was credited twice.

**Cause.** HTTP/1.1 drops white space at the ends of a header. HTTP/2 forbids it, but our server kept it, and so did `rulebook call --key`.

**Fix.** Both refuse such a key. Trimming it would have changed the id of a key that a replica of 1.1.0 took before a roll, whose resend would then run again. The tester's case now credits once.
The Go client's `KeyID` takes any bytes, as before. Its comment says that HTTP cannot carry such a key.

**Cost.** A caller that pads its keys over HTTP/2 gets `bad_request`.

**Test.** `TestAPaddedKeyRunsOnce` fails without the fix. `batch-credentials.txtar` has the command line.

**Attack.** An independent tester sent spaces, tabs, a no-break space and doubled headers over both versions of HTTP, and padded keys by `rulebook call`. No key ran twice.
By reading only: a caller whose padded key 1.1.0 took over HTTP/2, and who trims it for a resend as the refusal says, has made a new key.

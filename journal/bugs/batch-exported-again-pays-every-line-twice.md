# The same calls, exported again, all ran twice

**Found by** an independent test of the limits, by a model.

**How it showed.** A file of top-ups was written again with its fields in another order, and every line was paid twice, under the same `--key` too. An appended line did the same.

**Cause.** A file's id was a hash of its text, into which the key was only mixed.

**Fix.** The id is a hash of the key and of each call in a plain form. A file that has begun under the hash of its text, as in 1.3.0, goes on under that.
Before a file begins, a replica looks up the ids of all its beginnings, 16,384 at a time, and the file is refused if one has run. From level 5, a ping ties the key to the file's id, in the state that a sequence has, and other calls are refused.

Three other ways were dropped. The wire form is canonical, but goes by the fields' positions, so an upgrade could have given a file a new id. A kept receipt could mark a key at any level, but lasts 25 hours. And one `Position` for each beginning would have doubled the log.

A file with no key that is changed in any other way is still a new one, since nothing tells it from tomorrow's.

**Test.** `TestTheSameCallsInAnotherSpellingAreTheSameFile`, `TestSpellingsShareAFormThatNoOtherValueHas`, `TestAFileThatAddsToARememberedOneNeedsANewKey`, `TestAFileThatRelease130BeganGoesOn` and `TestAKeyIsRefusedForOtherCalls`.

**Cost.** A new file is read twice more, and takes two pings for every 8,192 calls. A key takes 4 KiB of `long_receipts`. Release 1.3.0 does not know a file that 1.4.0 began.

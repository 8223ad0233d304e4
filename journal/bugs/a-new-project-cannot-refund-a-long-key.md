# A new project could not refund a long key

**How it showed.** An independent test (a model) found it. The refund of an account of 200 bytes failed as `bad_key`.

**Cause.** The example's `adjust` keeps a note under a key that holds the account's whole name, and that passed 255 bytes.

**Fix.** Such a key is cut, and ends in a hash of the whole. SHA-256 made the module grow from 1.26 MB to 1.84 MB, so it is FNV-1a. Someone who can choose long keys could make one collide, and so have another's refund declined.

**Test.** `TestANewProjectPaysTheLongestKeysOnce`.

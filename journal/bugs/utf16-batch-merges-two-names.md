# In a UTF-16 file of calls, two names became one account

**Found by** an independent test of input files, by a model.

**How it showed.** Each name ended in half of a surrogate pair, and one account got both top-ups.

**Cause.** The decoder turns such a half into U+FFFD, before the check of JSON can see it.

**Fix.** A line of such a file that holds U+FFFD is refused, before any is sent. So are such arguments on standard input, which an independent test of the fix found.

**Test.** `TestHalfASurrogatePairIsRefusedInUTF16` and `TestHalfASurrogatePairIsRefusedOnStandardInput`.

**Cost.** There, a U+FFFD that is meant must be written as `\ufffd`.

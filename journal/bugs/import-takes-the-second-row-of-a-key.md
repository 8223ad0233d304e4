# An import took the second row of a key whose first row was malformed

**How it showed.** A review (a model) found it by reading. With `--rejects`, the key got the later row's balance, although the file gave it two.

**Cause.** Only stored rows were known by their keys.

**Fix.** The key of a bad row is remembered wherever it can be read: in CSV up to a stray quote, and in JSON as far as the line is valid.

**Test.** `TestARowAfterARejectedOneWithItsKeyIsRejectedToo`.

**Cost.** Memory for the key of each malformed row.

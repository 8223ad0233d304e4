# A list with no header lost its first key

Found by an independent test of the fixes, by a model.

**How it showed.** `SPAMCO` above numbers became the heading, and a list with `*100#` did not read back.

**Cause.** Any word above one number was a header.

**Fix.** The heading must end in a word such as `number`, and no key may have a letter.

**Test.** Both tables in `internal/sheet/doubts_test.go`.

**Cost.** One more pass over such a file.

# A file of calls was not recognized once an upgrade had changed its method

**Found by** a model's review of an unreleased fix.

**How it showed.** A file that had run was refused as calling an unknown method, with no word that it had run. Had a number become a string, it would have run again.

**Cause.** A file's id depends on the types where it quotes a number, as in `"0"`, or has an array.

**Fix.** The id is also looked up as it would be with no types. A file for which the two differ claims the number of its version, and later runs work out its id by that version.

**Test.** `TestAFileIsKnownAfterItsMethodIsRemoved`.

**Cost.** One more reading of the file, up to two pings, and 4 KiB of `long_receipts` for such a file.

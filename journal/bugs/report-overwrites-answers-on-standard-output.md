# With `--answers /dev/stdout > FILE`, the report overwrote the first answers

**Found by** a model, while it tried a tester's lead that the command fails if that file is unlinked.

**Cause.** The answers were appended through a second opening of the file, while standard output still stood at its start. And a file with no name has no folder to sync.

**Fix.** A standard stream that leads to the file of answers appends too. An unlinked file is taken as it is.

**Test.** `answers-on-stdout.txtar`.

**Cost.** None.

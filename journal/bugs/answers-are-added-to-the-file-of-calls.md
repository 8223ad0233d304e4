# `--answers` could name the file of calls, and spoil it

Found by an independent test of the clients, by a model.

**Cause.** Nothing compared the two files, so the answers were added to the calls.

**Fix.** The same file is refused, under any name, before anything is sent.

**Test.** `batch-own-answers.txtar`.

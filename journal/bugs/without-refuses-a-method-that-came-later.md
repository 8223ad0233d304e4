# `--without` refused a method that came with the fix

**How it showed.** An independent test (a model) found it. Refunds that were made by hand could not be left out, and so were paid again.

**Cause.** Names were checked against the first replaced version alone. A later version's call was also kept if its key had no difference yet.

**Fix.** Names are checked against all versions of the span, and every such call is left out. A misspelt name is now reported only at the end of the replay.

**Test.** `TestAMethodThatCameLaterCanBeLeftOut`.

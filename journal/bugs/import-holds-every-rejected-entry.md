# An import whose rows the rules rejected took over four times the memory

**How it showed.** An independent test (a model) imported two million accounts that `check_import` declined, in about 2,300 MiB against 510. It also saw that a killed import leaves a draft of its rejects.

**Cause.** Each fault held its entry's text until the round was over.

**Fix.** A fault is a place and a shared reason, in 16 bytes, and the entry is printed when it is rejected. An import removes earlier drafts of its file of rejects.

**Test.** `TestEntriesThatTheRulesRejectAreNotHeldAsText` and `exporting/import.txtar`.

**Cost.** Rejects are printed on one core.

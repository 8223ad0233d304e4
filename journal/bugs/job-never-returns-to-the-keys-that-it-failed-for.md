# A job could not be finished for the keys where it had failed

**Who found it.** The guarantees admitted it, and an independent test of the stated limits, by a model, listed it.

**How it showed.** A credit panicked for 10 of 100 accounts. No command would pay those, and a second job paid the other 90 twice.

**Cause.** A failure was only counted, and the key then looked like any other that the job had passed.

**Fix.** From level 5 a job marks the entries for which it fails, and `rulebook job --retry ID` runs it on those, as new steps. Nothing does that unasked, since an operator may have mended them by hand.
The marks are in the entries, since a job may fail for millions. They count towards no limit of a call, and go with their row.

**Test.** `job-x-retry.txt`, `TestARecordThatFillsItsEntryCanBeMarkedByEveryJob`, `jobs.txtar` and `TestEqualAccountsEndEqual`.

**Cost.** Up to 11 bytes for a key's first mark, and 4 for each further one. A key remembers its latest 1,000.

# The mirror gave a wrong total for a time before a gap

**Found by** an independent test (a model).

**How it showed.** A renewal was overdue when the mirror stopped, and ran in a part of the log that was pruned. Totals for a time just after it was due lacked it, with no warning.

**Cause.** The warnings took a gap to begin at its last command. But steps are dated when they were due.

**Fix.** `breaks.missing_from` begins at the old `complete_before`. After a restore it also reaches back to the last row that stays. Breaks that release 1.5.0 recorded keep their old range, since nothing better is known.
A restore to before the movements that are kept also opened those times to questions, though the flows still had what it had undone. They now stay closed.

**Test.** `gap-and-back.txtar`, `restore-before-kept.txtar`, and the search.

# The mirror missed a recount that 1.5.0 left unfinished

**Found by** an independent test (a model), before the release.

**How it showed.** The mirror of 1.5.0 was stopped during a recount, after it had booked a timer that the upgrade overtook. The new mirror then had a total of -29 for good, where the ledger had 71.

**Cause.** The new recount leaves such an entry until its timer has run. That was before the database's position, so nobody booked it.

**Fix.** A position of 1.5.0 with an unfinished recount gets a census, as one with overdue steps does.

**Test.** `from-1.5.0-in-a-recount.txtar`.

# The mirror booked a rare recount late

**Found by** an audit of the documents (a model).

**How it showed.** After an upgrade that counted a few entries in another way, the totals were incomplete until a check in the background had ended.

**Cause.** That was a choice for lag. The check also held a snapshot with no bound on what a rewrite could make it keep.

**Fix.** The history waits for the check again, on all cores. That deleted the sample, the hurrying and the unbooked state. **It costs lag at each upgrade that converts nothing:** the same wait was measured earlier at 3 s for five million accounts, which suggests 18 s for thirty.

**Test.** `rare-recount.txtar`.

# A raise in mid-migration locked sound accounts, and then ran the code that had been repaired

**Found by** an independent test of the raise, by a model.

**How it showed.** At level 4, a repair of overdue renewals was rolled back, and the layout then changed. After the raise those accounts were stuck, and the next repair charged them 1,000 for 10.

**Cause.** Level 5 held those timers, though no later repair can read their layout. The last rules that could were the faulty ones.

**Fix.** Such timers keep the code that level 4 gave them.

**Test.** `repair-x-rollback.txt`.

**Cost.** None.

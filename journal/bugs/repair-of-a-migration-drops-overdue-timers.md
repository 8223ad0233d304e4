# A repair put the conversion before overdue timers

**Who found it.** An independent test of timers, jobs and conversions, by a model.

**How it showed.** A repair with unchanged code came during a migration whose conversion sets the renewal. 199,357 of 200,000 renewals that were due never ran.

**Cause.** The repair moved every outstanding timer to its own version, which is after the conversion.

**Fix.** From level 5, [a repair never changes a step's place](../places-of-steps.md). Timers from before the conversion run first, under the last code that can read their layout.
The repair's rehearsal runs them before it counts the totals. At level 4 a replica refuses a repair while such timers may be outstanding.

**Test.** `repair-x-order.txt`, `repair-x-level-4.txt` and `TestEqualAccountsEndEqual`.

**Cost.** Once a migration has begun, no repair can replace the code of timers that were due before it.

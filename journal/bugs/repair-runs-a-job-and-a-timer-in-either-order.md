# A repair during a job swapped the job and a retried timer

**Who found it.** An independent test of timers, jobs and conversions, by a model.

**How it showed.** Of 3,000 equal accounts, 678 ended with 0 and 2,322 with 500, by where the sweep was when the repair came.

**Cause.** The repair moved the job to its own version. The retry had that version too, and an earlier time.

**Fix.** From level 5, [a repair never changes a step's place](../places-of-steps.md). That also covers a drop, and a timer that its version lacks.
At level 4 a replica refuses a repair while a waiting timer could overtake a job, a drop or a backlog of other timers.

**Test.** `repair-x-order.txt`, `TestEqualAccountsEndEqual` and `harmful-at-level-4.txtar`.

**Cost.** A timer that keeps failing may be tried under one repair's code once for each version since it fell due.

# A repair chooses a step's code, and never its place

**The problem.** At level 4, one number gave a step both its place in its key's order and its code. A repair raised that number for every outstanding step.
Independent tests, by models, showed two results on real clusters: a conversion overtook 199,357 of 200,000 overdue renewals, and a retried timer overtook a job for 2,322 of 3,000 accounts.
Our own models missed both, since they copied that number.

**Options.**

| Option | Why not |
|---|---|
| Refuse a repair while steps are outstanding | To replace the code of outstanding steps is what a repair is for. It is only what level 4 gets, for the harmful cases |
| Move the conversion to the repair's version too | The earlier timers would then run the repair's code on a layout that it cannot read |
| Store each timer's place in its entry | Four more bytes for each timer, for what follows from its due time and the versions |
| Derive the place and the code apart | Chosen. `internal/machine/lifecycle/places.go` has the rule. |

**What follows from the rule.** A timer from before a migration keeps the last code that can read its layout. One that its own version lacks still waits, though the repair has it.
One that fails falls due again with each later version, so the repair's code may try it several times. Skipping those tries looked tidier, but another step between two of them can cure the timer.

**The search.** `TestEqualAccountsEndEqual` has no model of the order. It gives five equal accounts the same calls, reads one after every command, wakes another, and leaves the rest to chance.
At level 4 it finds both of these bugs, and the write that skips a conversion, each within 40 seeds (`TestTheSearchForTwinsFindsTheFlawsOfLevel4`).
It also caught a flaw in our first way of [holding a dropped repair's timers](bugs/rolled-back-repair-still-runs-its-steps.md): a version that stood in for the repair lacked the timer, so the conversion overtook it.

On the mended code it passed 8,000 seeds. `rewrite-5m.json` then ran at a tenth of its rate, on five crowded cores, with all 600,000 answers and 5,000,000 final accounts right.

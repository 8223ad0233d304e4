# The mirror waited for a timer that no version had

**Found by** an independent test (a model), before the release.

**How it showed.** One version dropped a timer, which then fell due. Two versions later the rules gained a total, and the mirror gave it as 0, with no warning.
And if a failed timer was still to be tried again after two upgrades, present and past totals lacked it, with no warning either.

**Cause.** An entry was counted by the place of its next timer, even if no version would run that, and so nothing would wake it. And `complete_before` went by the last version that had a waiting timer, while the first runs it.

**Fix.** Both go by `Catalog.FirstToRun`.

**Test.** `waiting-timers.txtar`.

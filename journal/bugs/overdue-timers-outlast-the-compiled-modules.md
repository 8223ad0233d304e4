# Timers that stayed overdue through many upgrades made all calls wait for the compiler

**Who found it.** The guarantees admitted it, and an independent test of the stated limits, by a model, listed it.

**How it showed.** It was a stated limit. A replica keeps one old module compiled for each GiB of its memory, and a call that needs another holds up every call behind it.

**Cause.** Nothing kept upgrades from passing that bound.

**Fix.** An upgrade that would pass it, for the smallest voter, is refused before it is ordered. A repair is not, since it takes those timers over, and nor is a rollback.

**Test.** `step-x-backlog.txt` and `TestAnUpgradeWaitsForTimersThatHoldTooManyModules`.

**Cost.** None.

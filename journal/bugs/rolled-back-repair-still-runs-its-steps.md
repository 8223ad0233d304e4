# A repair that was rolled back still ran every step that had been due

**Who found it.** The guarantees admitted it, and an independent test of the stated limits, by a model, listed it.

**How it showed.** With a backlog, a wrong repair went on charging after its rollback, and after its failed probation too.

**Cause.** Only a conversion was held when its repair was dropped. Timers and jobs kept the repair's code, so that no key would be refused.

**Fix.** From level 5 they are held too, with an alarm, until another repair (`internal/machine/lifecycle/held.go`). To give them back to the earlier code was the other choice, but that is the code which needed repair.

**Test.** `repair-x-rollback.txt`, `TestEqualAccountsEndEqual` and `TestSteps`.

**Cost.** Availability. Calls on the keys whose steps are held get `record_stuck`.

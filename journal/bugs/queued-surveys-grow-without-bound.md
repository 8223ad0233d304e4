# Surveys that waited for a turn grew without bound, and blocked the operator

**How it showed.** With one silent peer, 4,000 requests for a survey took 1.5 GB, stayed after their connections had closed, and kept an operator from changing a quota.

**Who found it.** An independent review of release 1.1.0.

**Cause.** Each copied ten minutes of counts, and then waited in a line that had no bound and ignored its context. `SetQuotas` and `RaiseLevel` waited in the same line.

**Fix.** A name may have eight requests for a survey or a rehearsal's plan. Each takes its turn before it copies anything, and leaves the line when its caller does. An operator's commands take no turn.

**Test.** `TestSurveysThatWaitAreBounded`, which failed without the fix.

**Cost.** A ninth survey at once under one name is refused as `overloaded`.

**Attack.** An independent reviewer flooded `/v1/vitals` in the same way, and found that [it too escaped the budget](vitals-escape-the-budget.md). That is fixed.

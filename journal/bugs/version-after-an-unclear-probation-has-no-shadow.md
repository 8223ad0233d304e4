# After a probation had failed on unclear failures, one caller rolled back the next version

**Found by** an independent test of [the fix that brought unclear failures](job-or-full-shadow-lets-one-caller-roll-back.md), by a model. No release had it.

**How it showed.** A version failed its probation and stayed. The operator upgraded to sound rules, as the alarm advises. Calls that every version fails rolled those back, and the suspect rules returned with no probation.

**Cause.** The search for proven rules passed over a version that was cut short, and stopped at one that had failed. So the next had no shadow, and every failure counted.

**Fix.** Such a version is unproven too. The next is measured against the rules before it, in a partial shadow, and if it returns, it is on probation again.

**Tests.** `TestAVersionThatFailedAndStayedIsNoMeasureOfTheNext` and `TestARepairWithProvenRulesThatFailedAndStayedStillRefereesTheNext`.

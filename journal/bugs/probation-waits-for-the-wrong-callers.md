# A probation waited for callers that never came, and forgot those that did

**Who found it.** An independent test of level 6's probation, by a model, before its release.

**How it showed.** Rules that failed every call of a sole untrusted gateway stayed for good if anybody else had made one call under the version before, such as an operator who seeded the records, or a name since revoked.
So they did at the first upgrade after the raise, with no other caller at all. The other way round, one caller rolled back sound rules, or ended a probation by a flood, if the upgrade came right after a rollback.

**Cause.** The known callers were derived from the counts of the version before. Level 5's nameless counts passed for a trusted caller's, and a version that a rollback had just made had none. The wait had no end.

**Fix.** The counts keep the set of callers apart, and a version without a probation inherits it. A silent caller is waited for in the first minute only.

**Options.** With no wait, one caller's first 101 calls after an upgrade would decide it. An hour, as for floods, is an outage that no operator would sit out.
To wait only for those who had called the failing method lets a caller pick a method that nobody else uses.

**Test.** `TestAProbationJudgesByWhoFails` and `TestAProbationBeginsAgainAtTheRaise`.

**Cost.** If nobody else calls for a minute after an upgrade, one caller that knows an input which only the new rules fail can roll them back. The cluster then cannot tell it from a sole gateway.

# A scheduled upgrade lapsed because the active version had failed its probation

**How it showed.** An independent tester of the core scheduled version 3, and then had version 2, with a new layout, fail its probation. At its time version 3 was refused as `repair_needed`, with no warning, and the failed rules stayed. [A fix of this release](corrected-rules-keep-the-bad-conversion.md) caused it.
The same tester showed a scheduled repair lapsing once its migration had ended. That has its own entry.

**Cause.** The check that keeps an operator from taking a plain upgrade for the cure was run again when a schedule fell due.

**Fix.** It is run only when the operator asks. The conversion goes on as before, the sweep stays paused, and the alarm now lasts for as long as the conversion is suspect.

**Test.** `TestAScheduleOutlastsAFailedProbationThatKeepsItsVersion`, which fails without the fix.

**Cost.** A change of results at level 3.

**Attack.** Another independent tester ran it on real processes, and found that [an accepted conversion was suspect again](accepted-conversion-is-suspect-again.md).

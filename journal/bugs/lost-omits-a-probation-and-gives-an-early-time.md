# `lost` left out an upgrade's probation, and gave a time that was too early

**Found by** an independent test of overrides, by a model. It saw a time 0.7 ms early once, and that run was not repeated.

**Cause.** The terms of an activation lacked those fields. And a command before the snapshot got its batch's stamp, though the machine runs it at the highest stamp so far.

**Fix.** The list has `probation` and `expect_rise`, and takes that highest stamp.

**Test.** `TestALostDecisionSaysHowToRepeatIt` and `TestALostCommandHasTheTimeAtWhichItRan`.

**Cost.** None.

# A replay forgot a wrong fee whose timer ran with the payout

**How it showed.** An independent test (a model) found it. One timer took 2,700 too much, and another paid out the rest in the same command. The key was neither refunded nor in doubt.

**Cause.** Gaps were measured only before and after all of a command's steps.

**Fix.** Timers that the replaced rules may have run are followed one at a time, if they come at the same times in both courses. That runs each of them at least once more. We have not measured the cost.

**Test.** `TestAWrongFeeIsInDoubtThoughItsTimerRanTogetherWithThePayout`.

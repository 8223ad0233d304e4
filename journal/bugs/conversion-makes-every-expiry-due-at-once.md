# A conversion made every expiry due at once, and `--yes` went ahead

**Found by** an independent review of an earlier fix, by a model, on a real replica.

**How it showed.** A conversion set a timer in seconds, and not nanoseconds. The plan only warned, and 1,200 accounts lost their credit twenty days early.

**Cause.** The guard of a rewrite had let every moved timer pass, so as not to refuse a sound change of billing day. But no old row keeps a due time, and this one ran before anybody could set it again.

**Fix.** A timer that was still to come, and that the conversion makes due within a minute, blocks as `field_lost` unless `--discard` names it. One that is moved to any later time still only warns.

An independent test, by a model, then did the same with a timer that the keys did not have before, so that now blocks too, even if the plan is too long to list that timer. It also cancelled every timer with `--keep-old`, when all the replicas were of 1.3.0: they list no tables, and a timer was taken for one that is kept.

**Tests.** `TestAConversionThatMakesATimerDueAtOnceMustNameIt` and `TestNoOldRowKeepsATimer` fail without the fix.

**Cost.** A conversion that means to start a timer at once, even for one key, must name it.

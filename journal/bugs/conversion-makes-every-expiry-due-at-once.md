# A conversion made every expiry due at once, and `--yes` went ahead

**Found by** an independent review of an earlier fix, by a model, on a real replica.

**How it showed.** A conversion set a timer in seconds, and not nanoseconds. The plan only warned, and 1,200 accounts lost their credit twenty days early.

**Cause.** The guard of a rewrite had let every moved timer pass, so as not to refuse a sound change of billing day. But no old row keeps a due time, and this one ran before anybody could set it again.

**Fix.** A timer that was still to come, and that the conversion makes due within a minute, blocks as `field_lost` unless `--discard` names it. One that is moved to any later time still only warns.

**Test.** `TestAConversionThatMakesATimerDueAtOnceMustNameIt` fails without the fix.

# A caller with a fast clock was refused, and not told why

**How it showed.** A key of a day, first sent 62 minutes in the future, ended as `deadline_too_far`. The message spoke only of deadlines and lifetimes.

**Who found it.** An independent test of release 1.5.0 (a model).

**Cause.** The answer must be kept until the last chance of a copy, which was then over 25 hours away. Keeping it for less would let a copy run twice, so the refusal is right.

**Fix.** The message says to check the clock and the time zone, and the manual states the limit.

**Test.** `TestARefusalOfAFastClockSaysSo`.

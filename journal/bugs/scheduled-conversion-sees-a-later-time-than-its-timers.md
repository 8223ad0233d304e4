# The time went back within a key, after a scheduled conversion

**Who found it.** An independent test of timers, jobs and conversions, by a model.

**How it showed.** The cluster was down across the set time. The conversion saw 6.7 s past it, and the next timer 1 s.

**Cause.** The version owned the timers from its set time on, but was dated by the command that activated it.

**Fix.** From level 5 it is dated at the set time, unless calls have run since.

**Test.** `step-x-schedule.txt`.

**Cost.** None.

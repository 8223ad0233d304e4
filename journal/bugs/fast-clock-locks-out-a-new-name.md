# A fast clock's dates locked an account out under a new name

**Found by** an independent test of the fixes, by a model.

**How it showed.** After one session that was dated an hour ahead, rightly dated ones under a new name got `too_late` for that hour.

**Cause.** What was forgotten, and what had run under the old name, were each one highest date.

**Fix.** [Traces](../what-an-account-remembers.md) leave spans, so the time between a true clock and a fast one is known to be empty.

**Test.** `TestAFastClockStopsNothingOnABusyAccountUnderANewName`.

**Cost.** The first request under a new name reads all traces.

# A timer could be set and cancelled under an empty or overlong key

**Who found it.** An independent test of timers, jobs and conversions, by a model.

**How it showed.** The call succeeded, and the feed gave its key as empty.

**Cause.** Only a put and an event checked their key.

**Fix.** From level 5, to set a timer does too.

**Test.** `timer-x-missing-row.txt`.

**Cost.** None.

# One fast event locked an account out under a new caller's name

Found by an independent test of the fixes, by a model.

**How it showed.** Rightly dated sessions got `too_late` for an hour.

**Cause.** `forgotten` took the date of an event, though it speaks of sessions.

**Fix.** It rises no higher than the present plus the `lead` of sessions. This is partial: the reproduction through gateways still fails, and a session from a fast clock can cause it too.

**Test.** `TestAFastEventStopsNoSessionUnderANewName`.

**Cost.** None to speak of.

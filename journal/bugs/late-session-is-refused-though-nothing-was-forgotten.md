# A late session was refused though its account had forgotten nothing

**Found by** a reading of the stated limits, by a model.

**How it showed.** A dated request of an unknown session, over five minutes old, got `too_late` once the account had run any newer request.

**Cause.** The rules compared its date with all that had run, and not with what they had forgotten.

**Fix.** The account keeps a bound on the dates of what it has forgotten. A late request within that bound is still refused, and so is an undated report of a forgotten session. Remembering every id for a day would take billions of rows at the target rates.

A late copy of an event that got 4012 is also still charged after a top-up, once, with 2001. A declined command can store nothing, and making that refusal `ok` would have callers that test the outcome give the service away.

**Test.** `TestAStoredSessionIsChargedOnceAfterALaterOne`.

**Cost.** None beside the note of the account's caller.

# An undated event is forgotten at once after events from a fast clock

**Open.**

**How it showed.** On real processes, an independent tester sent 16 events that were dated a minute ahead, and then one with no Event-Timestamp. Its copy came 400 s later, and was charged again, though the account had run nothing in between.
After only 15 such events, or 16 with true dates, the copy got 5012 and charged nothing.

**Cause.** Step 5 of an event in RULES.md. An account keeps the 16 events with the highest `at`, and an undated one has the cluster's time. So it sorts first, and is the one that is removed.

**Fix.** It would change RULES.md, and none has been tried. It must still hold that no forgotten event is later than a remembered one, which is what gives a dated copy away.

**Test.** `TestAnUndatedEventIsKnownAfterEventsFromAFastClock` is expected to fail.

# In two ways, a Diameter request with an Event-Timestamp is charged twice

**How it showed.** A termination arrived before its session's initial request, and its copy ten minutes later: 10 s were charged as 20. And an event that was dated an hour ahead was charged again after ten minutes.
Both were run against the rules, with no receipt for the copy.

**Cause.** RULES.md. The first is charged as a stray report, which leaves no session. The initial request then opens one that has never heard of it, and the date is not looked at when a session is found.
Stray reports came with [the fix for late requests](bug-late-diameter-requests.md). Before it, this one was declined, and charged only if a copy came.
In the second, a receipt lasts from when the request ran, but the rules take it to last from the request's date.

**Fix.** None yet, and none was tried. A stray report could be remembered as a session whose earlier numbers are missing. For the second, the gateway's page asks for a clock that is right.

**Test.** `TestADatedReportThatOvertookItsInitialRequestIsChargedOnce` and `TestAnEventFromAFastClockIsChargedOnce`, which are expected to fail.

**Cost.** None.

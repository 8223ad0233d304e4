# In two ways, a Diameter request with an Event-Timestamp is charged twice

**How it showed.** A termination arrived before its session's initial request, and its copy ten minutes later: 10 s were charged as 20. And an event that was dated an hour ahead was charged again after ten minutes.
Both were run against the rules, with no receipt for the copy.

**Cause.** RULES.md. The first is charged as a stray report, which leaves no session. The initial request then opens one that has never heard of it, and the date is not looked at when a session is found.
Stray reports came with [the fix for late requests](bug-late-diameter-requests.md). Before it, this one was declined, and charged only if a copy came.
In the second, a receipt lasts from when the request ran, but the rules take it to last from the request's date.

**Fix.** The first is fixed. A session keeps `prior`, the account's `dated` when it opened, and declines as `too_late` a request that is past its receipt and no newer than that. This also covers a session that was forgotten and opened again.
Remembering a stray report as a session with its earlier numbers missing was rejected: those may have run before the session was forgotten.

The second is open, and the gateway's page asks for a clock that is right. Three fixes were weighed, and none was built. Refusing a date in the future leaves the usage uncharged.
Noting when `dated` last rose protects only an account that has been idle since. Noting how far ahead a date has been lets one fast clock have the requests of right ones refused.
What is left to try is for the gateway to keep the receipt until `kept` after the request's date.

**Test.** `TestADatedReportThatOvertookItsInitialRequestIsChargedOnce`, which failed before the fix, and `overtake` in the history that compares the tariff with the model. `TestAnEventFromAFastClockIsChargedOnce` is expected to fail.

**Cost.** One more field in each stored session, and in the reply of `account`. A report that first arrives after its receipt would have gone is refused if, before its session opened, the account ran a request that was no older. Speed was not measured.

**Attack.** An independent reviewer sent the requests of seven sessions in 30 random orders, with copies after their receipts had gone, and none was charged twice.
That is now `TestDatedRequestsInAnyOrderAreChargedAtMostOnce`, which fails on the rules from before the fix. It uses a right clock and no gateway.

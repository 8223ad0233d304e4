# In two ways, a Diameter request with an Event-Timestamp was charged twice

**How it showed.** A termination arrived before its session's initial request, and its copy ten minutes later: 10 s were charged as 20. And an event that was dated an hour ahead was charged again after ten minutes.
Both were run against the rules, with no receipt for the copy.

**Who found it.** Two independent reviewers of [the fix for late requests](late-diameter-requests.md).

**Cause.** RULES.md. The first is charged as a stray report, which leaves no session. The initial request then opens one that has never heard of it, and the date is not looked at when a session is found.
Stray reports came with [the fix for late requests](late-diameter-requests.md). Before it, this one was declined, and charged only if a copy came.
In the second, a receipt lasts from when the request ran, but the rules take it to last from the request's date.

**Fix.** For the first, a session keeps `prior`, the account's `dated` when it opened, and declines as `too_late` a request that is past its receipt and no newer than that. This also covers a session that was forgotten and opened again.
Remembering a stray report as a session with its earlier numbers missing was rejected: those may have run before the session was forgotten.

For the second, the gateway adds to a receipt's life however far the date is ahead, so that it lasts as long as the rules suppose. Where that would pass 25 hours by more than 30 s, it answers 5004 and names the Event-Timestamp.
That also keeps a date that is years ahead out of `dated`. The 30 s lie within the receipt's grace. Level 2 has none at 25 hours, so there an event is known in those seconds only if the account [remembers it](late-diameter-requests.md).
Refusing every date in the future would leave the usage of a whole network uncharged. Noting in the account how far ahead a date has been would let one fast clock have the requests of right ones refused.

**Test.** `TestADatedReportThatOvertookItsInitialRequestIsChargedOnce`, which failed before the fix, and `overtake` in the history that compares the tariff with the model. `TestARequestFromAFastClockIsChargedOnce` and `TestADateThatNoReceiptCanOutlastIsRefused` run a gateway, and failed without its fix. `TestAnEventFromAFastClockIsChargedOnce` runs the rules alone.

**Cost.** One more field in each stored session, and in the reply of `account`. A report that first arrives after its receipt would have gone is refused if, before its session opened, the account ran a request that was no older.
A network whose clock is over a minute fast uses the quota of long receipts for all its requests, and gets 3004 while that is full. With `--keep-events 25h`, its events are refused. Speed was not measured.

**Attack.** An independent reviewer sent the requests of seven sessions in 30 random orders, with copies after their receipts had gone, and none was charged twice.
That is now `TestDatedRequestsInAnyOrderAreChargedAtMostOnce`, which fails on the rules from before the fix. It uses a right clock and no gateway.

**Attack.** An independent tester ran the second fix on real processes at levels 2 and 3, with clocks from 400 s slow to 100 s fast, and a copy each second from 290 to 490 s. None was charged twice. A fast clock was not tried with a full quota, nor with `--keep-events 25h`.

# An event that paid nothing got 2001

**How it showed.** An independent tester attacked [the fix for events out of order](undated-event-is-forgotten-at-once.md#events-out-of-order) on real processes. A late copy got 2001, which means charged, with 5012 only in its groups, and no reason.

**Cause.** That fix has the rules answer `ok` and refuse each grant. The gateway took the request's result from the outcome.

**Fix.** An event with a refused grant gets that refusal's result and reason, like any other late copy.

**Cost.** None.

**Test.** `TestAnEventThatPaidNothingIsNoSuccess` fails without the fix.

**Attack.** Another independent tester reran the case on real processes, where copies get 5012 and `too_late`. The gateway of release 1.1.0 still answers 2001 for such a copy, with 5012 in its groups. The event was paid for the first time, and is not charged again.

**What is left.** That gateway refuses a request only if the rules decline it, and then they could not remember the copy. `TestTheEarlierGatewayIsToldThatACopyOfAnUnorderedEventPaidNothing` is expected to fail. It shows what the rules answer, and does not run that gateway.

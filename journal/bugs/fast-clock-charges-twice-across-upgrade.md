# A fast clock has a request charged twice across the upgrade from release 1.1.0

**The first three cases below are fixed. The fourth is open, and so is a clock that is over 120 s fast.**

**How it showed.** A copy came 385 s after the first request, and was charged again, in four cases. An independent tester of the fixes to Lanterna's rules found them.

- An event ran under 1.1.0's rules, with a clock 30 s fast, and the rules were upgraded within those 30 s.
- A termination went through the old gateway, with a clock 3 s fast, and four later sessions ended within those 3 s.
- An event went through the old gateway, with a clock 310 s fast.
- With a right clock, an event went through the new gateway, 16 more followed, and the copy reached an old gateway.

**Cause.** The old gateway drops the date. The rules [take the time at which such a request ran](dated-event-charged-twice.md) for its date, and a fast clock's is later. In the last case the copy itself has no date.

**Fix.** Where the account may have forgotten a request that ran with no date, the rules allow for a clock that is 120 s fast. A request gets `too_late` if it is dated at most 120 s after the last such one ran,
and is at least 180 s old by its date, since the first one's receipt may then have gone. The account also records [which of its events had no date](undated-event-makes-a-backlog-free.md). While it remembers such an event, that is known by its session and number alone, whatever the copy's date.

**Cost.** A field in the account. A request that never ran is refused, and so not charged, if it is dated in that window, comes three minutes late, and the account has no session for it or has forgotten events.
An event that reuses the session and number of a remembered one is refused if that one had no date.

**What stays open, and why.**

- A forgotten request from a clock that is over 120 s fast. Each second more of allowance refuses requests that are a second younger. With a clock 300 s fast, a copy that comes as its receipt goes is dated that very moment,
  exactly like a new request from a right clock. So no allowance cures every clock without refusing prompt requests, and 120 s leaves them three minutes.
- A copy of a forgotten request that goes through an old gateway. It has no date, and equals a new request in all that the account knows. To refuse it, the rules would have to refuse all new requests of those gateways, or remember every request.

**Test.** `TestAnEventFromAFastClockIsChargedOnceAcrossTheUpgrade`, `TestAForgottenRequestFromAFastClockIsChargedOnce` and `TestARememberedEventIsKnownHoweverFastTheClock` fail without the fix.
`TestAForgottenEventFromAVeryFastClockIsChargedOnce` and `TestAForgottenEventWhoseCopyLosesItsDateIsChargedOnce` show the open cases, and are expected to fail.

**Attack.** Another independent tester reran the finder's script on real processes, where only the fourth case failed. But after one undated event, the fix refused 25 of 40 stored events that had never run ([since mended](undated-event-makes-a-backlog-free.md)).

**Since release 1.3.0** the gateway of release 1.1.0, which dropped the date, is not supported. The open cases need it, so their tests are gone.

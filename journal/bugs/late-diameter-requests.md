# A late copy of a Diameter request was charged again, and a late report was not charged at all

**How it showed.** Both were admitted in the gateway's README. An event that was sent again after its receipt had gone was charged again, and so was a whole session once its account had forgotten it.
A report was declined if its session had been silent for a day, or for five minutes in a full account.

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** An account's memory is bounded, and it could not tell a request that it had forgotten from one that it had never seen.

**Fix.** An account no longer forgets a session after a day, but only when it needs the place. The gateway passes on the Event-Timestamp, and the account keeps the highest that has run.
A dated request with no session is certainly new if it is younger than a receipt lasts, or newer than that mark. Then it is charged, even if it reports on a forgotten session. Otherwise it is declined as `too_late`.
Refusing every old request would have been simpler, but would lose all the events that a network stores in an outage.

That one mark still refused too much. Any later request made a stored event look like a copy, even a report on a data session, and so did another event of the same second.
So an account now remembers its 16 latest events by Session-Id, number and date. A stored event is refused only if it is one of them, or no newer than all 16. The list also gives away a copy of an event that has no date.

**What stays open, and why no fix exists.** An account's record has a bounded size, and so do the receipts, while the possible Session-Ids are all but endless.
So there are two pasts that leave the same state, although some request ran in one and not in the other. When that request arrives, both get the same answer. A charge is a second charge in one past, and a refusal leaves it unpaid in the other.
A date does not escape this, since both pasts may hold any number of later requests. It only tells which requests are in doubt. We refuse where that is rare, and charge where a refusal would stop ordinary traffic:

| In doubt | Answer | Test that is expected to fail |
|---|---|---|
| A dated request, older than its receipt and no newer than what the account has forgotten | 5012 `too_late` | `TestAStoredEventIsChargedAfterAnyNumberOfLaterOnes` |
| An undated report on a session that the account does not know | 5002 | `TestAnUndatedReportOfAForgottenSessionIsCharged` |
| An undated event or initial request that the account does not know, which is every new one | It runs | `TestAnUndatedRequestIsNotChargedAgainHoweverLate` |

Only the last is silent. Nothing else in a Diameter request tells the two pasts apart:

- The T flag marks every request that is sent again after a failover, whether or not the first arrived. Refusing those that find no receipt would deny service to every undated event and new session that a dead gateway had swallowed. The drill sends exactly those, and requires them to be served.
- Charging an undated report because it lacks the T flag would turn a refusal into a silent second charge whenever a peer resends without the flag.
- The End-to-End id need be unique for only four minutes, which is less than a receipt lasts.
- Origin-State-Id changes when the peer restarts, so it dates no request within one run. Nor need the numbers in a Session-Id: their form is only a recommendation.
- CC-Request-Number is 0 for every event and every initial request.

Longer receipts only move the limit. At 25 hours the default quota holds about 80 events a second, so that stays the operator's choice, with `--keep-events`.

**Test.** `late_test.go`, `events_test.go` and `dated.txtar`. `TestAStoredEventIsChargedAfterALaterOne` failed before the list of events. The test of undated copies now sends 16 more events, so that it still shows both halves of what is open.

**Cost.** A stored event that comes after 16 later ones, and after `--keep-events`, used to be charged and now gets 5012. So may the requests of a network whose clock is over five minutes slow.
An account keeps up to 32 abandoned sessions for good, or 256 if it is pooled, and 16 events of about 16 bytes each. All gateways need the same `--keep-events`. Speed was not measured.

**Attack.** An independent reviewer read the rule for copies. It rests on the network's clock, as the gateway's page says: by the code, a request that is dated over a minute ahead can be charged again between the end of its receipt and `made + kept`. That was not run.

**Attack.** A second reviewer ran that case, and found another: see [dated requests that are charged twice](dated-request-is-charged-twice.md).

**Attack.** An independent tester sent late copies to real processes, and had events [charged twice across an upgrade](dated-event-charged-twice.md). By reading, 16 events from a fast clock make an account forget a new undated one at once.

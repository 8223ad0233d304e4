# A late copy of a Diameter request was charged again, and a late report was not charged at all

**How it showed.** Both were admitted in the gateway's README. An event that was sent again after its receipt had gone was charged again, and so was a whole session once its account had forgotten it.
A report was declined if its session had been silent for a day, or for five minutes in a full account.

**Cause.** An account's memory is bounded, and it could not tell a request that it had forgotten from one that it had never seen.

**Fix.** An account no longer forgets a session after a day, but only when it needs the place. The gateway passes on the Event-Timestamp, and the account keeps the highest that has run.
A dated request with no session is certainly new if it is younger than a receipt lasts, or newer than that mark. Then it is charged, even if it reports on a forgotten session. Otherwise it is declined as `too_late`.
Refusing every old request would have been simpler, but would lose all the events that a network stores in an outage.

**What stays open.** With bounded memory, two cases cannot be told apart, and one of them must get the wrong answer:

- A request with no Event-Timestamp, whose receipt and session have gone, looks just like a new one. Events and initial requests are charged, and reports are declined, as before.
- A dated request that is older than its receipt would be, and no newer than one that has run, is declined even if it never ran. `--keep-events` moves that limit for events, up to 25 hours.

**Test.** `late_test.go` and `dated.txtar`. Three tests in the first are expected to fail, for the cases above. They use the new arguments, so they could not be run on the old rules.

**Cost.** A stored event that comes after a later request, and after `--keep-events`, used to be charged and now gets 5012. So may the requests of a network whose clock is over five minutes slow.
An account keeps up to 32 abandoned sessions for good, or 256 if it is pooled. All gateways need the same `--keep-events`.

**Attack.** An independent reviewer read the rule for copies. It rests on the network's clock, as the gateway's page says: by the code, a request that is dated over a minute ahead can be charged again between the end of its receipt and `made + kept`. That was not run.

**Attack.** A second reviewer ran that case, and found another: see [dated requests that are charged twice](bug-dated-request-is-charged-twice.md).

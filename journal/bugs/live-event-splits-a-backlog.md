# A live event cut a second node's backlog in two

**Found by** an independent test of the gateway, by a model.

**How it showed.** Two nodes stored one account's events during an outage, and one lost its link a little later than the other. After the first had sent over 272, 11 of the second's 38 got `too_late`.

**Cause.** [The account noted one gap](second-backlog-is-refused.md) of dates in which nothing had run, and any event that ran during the outage ended it.

**Fix.** It notes all that it knows when a late event comes: its spans, and a 32-bit fingerprint of each event that it still remembers. For five minutes, an event that is in neither is new, whatever its date.

| Option | Why not |
|---|---|
| Several gaps | Which to keep is a guess, and an event of the same second as a live one is still refused |
| Keep the old traces beside the backlog's | About 30,000 more fuel by estimate, of the 56,000 that the costliest request has left |

**Test.** `TestASecondBacklogIsChargedOnBothSidesOfALiveEvent`, `TestBacklogsAreChargedAmongAsManyLiveEventsAsAnAccountKnows`, `TestNoForgottenEventIsChargedAsPartOfABacklog` and `TestTheCostliestRequestRunsDuringABacklog`.

**Cost.** About 6 bytes for each remembered event, until the account's first event after those five minutes. The costliest request then takes 950,000 fuel, and otherwise 944,000.
A new event that would have been refused before is still refused once in 16 million, if its fingerprint is another's.

**What stays.** After five minutes the first backlog's receipts are gone, and only its last 272 events are known by name. Keeping fingerprints of the rest would cost 22 fuel each in every request, so it would only move that bound to about 2,000. `--keep-events` serves any number.

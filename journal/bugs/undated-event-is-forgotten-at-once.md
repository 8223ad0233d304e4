# An undated event is forgotten at once after events from a fast clock

Fixed first for clocks that are up to two minutes fast, and then [for any](#events-out-of-order).

**How it showed.** On real processes, an independent tester sent 16 events that were dated a minute ahead, and then one with no Event-Timestamp. Its copy came 400 s later, and was charged again, though the account had run nothing in between.
After only 15 such events, or 16 with true dates, the copy got 5012 and charged nothing.

**Cause.** Step 5 of an event in RULES.md. An account keeps the 16 events with the highest `at`, and an undated one has the cluster's time. So it sorts first, and is the one that is removed.

**Fix.** An undated event takes the highest `at` on its account that is at most 120 s ahead, so it sorts after those events. No forgotten event is later than a remembered one, as before.
Its `at` may now be 120 s late, so its entry refuses a copy from `at + 180`, by when the receipt may have gone.

**Cost.** Once such an event is forgotten, the stored events that are refused as its possible copies may be up to 120 s newer. No request of a session takes more fuel.

**Faster clocks.** With no bound, one event that is dated a year ahead would pass its date on to the undated ones, and the account would refuse every stored event for that year. That follows from the rules, and was not built.

**Test.** `TestAnUndatedEventIsKnownAfterEventsFromAFastClock` and `TestAnUndatedEventOutlastsEarlierOnesFromAFastClock` failed without the fix.

**Attack.** Another independent tester reran the case on real processes, and the copy charged nothing. Nor did copies after a clock 119 s fast, at either release's gateway, from 5 s to 375 s later.
The cost showed: after one fast event and 17 undated ones, a stored event that was made 150 s later got 5012. The earlier rules charged it.

The fix made one case worse. Undated events inherit one fast event's date, and so outrank later events with true dates.
One event was dated 100 s ahead, 15 went through the gateway of release 1.1.0, and the next had a true date. That one was forgotten at once, and its copy at the gateway of 1.1.0 was charged again 375 s later.
The copy got 5012 under the earlier rules, or with 14 undated events, or with no fast one. This widens [the case of a copy that loses its date](fast-clock-charges-twice-across-upgrade.md). It takes an old gateway and two clocks that disagree, and the old bug took neither.
So we kept the fix.

## Events out of order

**Cause.** Both remaining cases have the same one. `events` is ordered by date, so that it bounds the dates of the forgotten events. But an event that is not put last in it may be removed by fewer than 16 later ones.

**Fix.** The account also keeps the last 16 such events in `unordered`, in the order in which they ran. So every event is known for 15 later ones, whatever the clocks.
A copy that only this list gives away takes the same steps as before, but nothing is paid, and each of its grants is refused as `too_late`. So `events` and the dates stay just as under the earlier rules.

**Comparison.** The earlier rules and each attempt ran the same random histories of 40 to 140 sendings, with clocks from 400 s slow to an hour fast, stored events, copies and both releases' gateways. A history was worse if any one event was further from being charged once.
Of 200,000, the fix made 29,452 better and none worse. Events charged again fell from 205,885 to 159,632, and as many were refused. In half of the histories the account was empty at times.
Both rules had the same balance at each step, since money that is not charged twice pays for other events. No two events had the same session and number.

**What failed.**

- Declining the copy made 47 of 200,000 histories worse. In one, the earlier rules charged an undated event's copy again, and remembering it raised `undated`. That stopped another event's copy, dated by a clock 300 s fast, which this attempt charged.
- Remembering the copy without asking whether the account could pay made 59 of 60,000 worse. On an empty account it pushed out an event that the earlier rules kept, and a stored event was then refused, or another's copy charged.

**Cost.** Up to 16 more entries in an account whose events come out of order, and about 400 fuel for the longest event. Such a copy [gets 5012](refused-event-gets-2001.md), or 4012 on an empty account, as before.
An event that reuses the session and number of one in `unordered` may be taken for its copy, as with `events`. RFC 6733 forbids that reuse. An entry stays until 16 more come out of order, however long that takes.

**Test.** `TestAnUndatedEventOutlastsEarlierOnesFromAVeryFastClock`, `TestATrueDateOutlastsUndatedEventsAfterAFastClock` and `TestACopyOfAnUnorderedEventSpendsNoBundleAndIsRemembered` fail without the fix. `TestACopyOfAnUnorderedEventIsDeclinedOnAnEmptyAccount` guards against the second attempt.

**Attack.** An independent tester ran both cases on real processes, with both releases' gateways, across upgrades and from the rules of 1.1.0. The earlier rules charged all five copies again, and these charged none.
New events were charged, and the feed's sums equalled the balances. But such a copy [got 2001](refused-event-gets-2001.md), which is now fixed.

# An undated event is forgotten at once after events from a fast clock

Fixed for clocks that are up to two minutes fast, and **open** beyond that.

**How it showed.** On real processes, an independent tester sent 16 events that were dated a minute ahead, and then one with no Event-Timestamp. Its copy came 400 s later, and was charged again, though the account had run nothing in between.
After only 15 such events, or 16 with true dates, the copy got 5012 and charged nothing.

**Cause.** Step 5 of an event in RULES.md. An account keeps the 16 events with the highest `at`, and an undated one has the cluster's time. So it sorts first, and is the one that is removed.

**Fix.** An undated event takes the highest `at` on its account that is at most 120 s ahead, so it sorts after those events. No forgotten event is later than a remembered one, as before.
Its `at` may now be 120 s late, so its entry refuses a copy from `at + 180`, by when the receipt may have gone.

**Cost.** Once such an event is forgotten, the stored events that are refused as its possible copies may be up to 120 s newer. No request of a session takes more fuel.

**Faster clocks.** With no bound, one event that is dated a year ahead would pass its date on to the undated ones, and the account would refuse every stored event for that year. That follows from the rules, and was not built.

**Test.** `TestAnUndatedEventIsKnownAfterEventsFromAFastClock` and `TestAnUndatedEventOutlastsEarlierOnesFromAFastClock` failed without the fix. `TestAnUndatedEventOutlastsEarlierOnesFromAVeryFastClock` is expected to fail.

**Attack.** Another independent tester reran the case on real processes, and the copy charged nothing. Nor did copies after a clock 119 s fast, at either release's gateway, from 5 s to 375 s later.
The cost showed: after one fast event and 17 undated ones, a stored event that was made 150 s later got 5012. The earlier rules charged it.

The fix made one case worse, which is **open.** Undated events inherit one fast event's date, and so outrank later events with true dates.
One event was dated 100 s ahead, 15 went through the gateway of release 1.1.0, and the next had a true date. That one was forgotten at once, and its copy at the gateway of 1.1.0 was charged again 375 s later.
The copy got 5012 under the earlier rules, or with 14 undated events, or with no fast one. This widens [the case of a copy that loses its date](bug-fast-clock-charges-twice-across-upgrade.md). It takes an old gateway and two clocks that disagree, and the old bug took neither.
So we kept the fix. `TestATrueDateOutlastsUndatedEventsAfterAFastClock` is expected to fail, and nothing has been tried against it.

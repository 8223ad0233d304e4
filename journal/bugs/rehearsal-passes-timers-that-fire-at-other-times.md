# A rehearsal passed timers that took every subscriber's credit a week early

**Found by** an independent test of rehearsals, by a model.

**How it showed.** One timer set another for 7 seconds later, where it had been 7 days. The plan said `passed`.

**Cause.** The forecast compared each key only at the end of its 35 days.

**Fix.** It also compares between due times, and warns of a key that differs for a while.

**Test.** `TestWhatNoReplayedAnswerShowsIsStillNoPass`.

**Cost.** For a change of layout, the forecast converts each key once more for each due time.

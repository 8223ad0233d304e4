# A rehearsal passed a monthly renewal that panics

**Found by** an independent test of writing rules, by a model.

**How it showed.** With an hourly timer beside it, the renewal was never tried, and the plan said `passed`.

**Cause.** All of a key's timers shared 64 due times, and nothing judged a forecast that was cut short.

**Fix.** The forecast goes on without the timer that has run most, so the rarer ones are tried. The plan warns of keys that were cut short or not compared, as in the repair of a conversion, and names each timer that is set and never ran.

**Test.** `TestWhatNoReplayedAnswerShowsIsStillNoPass` and `TestATimerThatWasNeverTriedIsNamed`.

**Cost.** A key may take one round for each of its timers. Rules with an hourly timer are never `passed`, since their 35 days are not all tried.

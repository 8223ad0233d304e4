# A renewal that had failed was booked as bought, if its timer emitted nothing

**How it showed.** It was a stated limit of the replay. An overcharge made a renewal fail, and the refund was short by a fee for a bundle that the subscriber never had.

**Cause.** Only events told whether a step had taken another turn.

**Fix.** A key is also in doubt if its steps take away what it is owed, leave other tables or timers, or charge only in the other course. Tables and timers alone would miss a renewal that writes one row.

**Test.** `TestASilentTimerThatTookAnotherTurnPutsItsKeyInDoubt`.

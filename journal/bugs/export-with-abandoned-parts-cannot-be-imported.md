# An export could not be imported under its own rules, if they had left out a table or a timer

**How it showed.** Independent tests (models) found it by reading. They also noted that a move drops a scheduled upgrade and the marks of failed jobs in silence.

**Cause.** A cluster keeps such rows and timers, and `--discard` could name only old rows.

**Fix.** It takes any table or timer that the rules lack, and the reject says so. A key that has nothing else is left out. `export` tells of a scheduled upgrade, and the manual lists both things that the file does not hold.

**Test.** `TestWhatTheRulesHaveLeftOutIsDiscardedOnlyOnTheOperatorsWord` and `exporting/timer-order.txtar`.

**Cost.** None.

# Voters with fast timers moved logged time ahead when they returned from a cut

**Found by** a model's review of the documented limits.

**How it showed.** Three voters of seven gained five minutes, on both their clocks and their timers, while they were cut off. They returned to the only other that was up, and it took their time.

**Cause.** A voter fell in with the median of the reckonings that it heard, so three of four were enough.

**Fix.** It falls in with the latest reckoning that a majority of all the voters has reached, or with the earliest if it hears fewer. If the only right voter has restarted meanwhile, it has no reckoning, and looks like one whose clock was set back.

**Test.** `TestFastTimersThatReturnFromACutMoveNoTime` and `TestASlowTimerThatReturnsToAMajorityMovesNoTime`.

**Cost.** In a bare majority, one timer that has lost time now makes logged time lag, until its clock is set right or another voter returns. Lagging heals, and running ahead does not.

## Why one slow clock must still drag the time

A clock that is slewed takes its machine's timer with it. Take two voters of three, with the third down. In one case the first is right, and the second is slewed slow. In the other the second is right, and the first is slewed fast.
Every reading and message is the same in both, since each voter can only compare its rate with the other's. To hold the lag within a bound in the first case is to run ahead without bound in the second, which would expire keys early.
`TestOneClockThatFallsBehindDragsTheTimeBySoMuchAtMost` is the first case, and `TestAMinorityOfDriftingClocksMovesNothing` has the second. A lower limit on the drag would pass both, since their rates differ, and would mend nothing for a clock that loses a little less.

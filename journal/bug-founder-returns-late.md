# A voter whose override came to nothing halts when it returns, although it holds nothing that was lost

**How it showed.** In the simulator, a founder raises its term, and is cut off before anyone hears of it. Others then complete an override, in a lower era. The first returns, halts with the alarm of a contradicting history, and needs `rulebook rejoin`.
Seed 1361 of `TestWideVouch` met it too, the only one of 1,800. No answer is lost, and the others serve. This bug is open.

**Cause.** A voter cannot follow a leader of a lower term, and a serving majority ignores a higher era (rule 4 of [history.go](../internal/replica/consensus/history.go)).

**Fix.** None yet. The majority must not move to the higher era, since that would change the history's name with no operator at work.
The voter could lower its term instead, which is to forget its promises as an old disk does. That is safe only in a new boot, with its witness voided, and the replica has no way to ask for one.
A stop that had the same cause is [mended](bug-override-cut-short.md).

**Test.** `founder-returns-late.txt` is expected to fail.

**Cost.** One voter is out of action until an operator rejoins it.

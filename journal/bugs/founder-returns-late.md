# A voter whose override came to nothing halted when it returned, although it held nothing that was lost

**How it showed.** In the simulator, a founder raises its term, and is cut off before anyone hears of it. Others then complete an override, in a lower era. The first returned, halted with the alarm of a contradicting history, and needed `rulebook rejoin`.
Seed 1361 of `TestWideVouch` met it too, and so did seed 47 once other fixes had changed its course. No answer was lost, and the others served.

**Who found it.** That was not recorded. The simulator's random seeds met it too.

**Cause.** A voter cannot follow a leader of a lower term, and a serving majority ignores a higher era (rule 4 of [history.go](../../internal/replica/consensus/history.go)).

**Fix.** The majority must not move to the higher era, since that would change the history's name with no operator at work. So the voter lowers its term, where it used to halt, if its history, log and snapshot have nothing of a later term than the majority's latest.
That forgets promises, as an old disk does. So it draws a new nonce, voids its witness, and counts only once a roll has proven it. Rule 3 then still halts it if the majority's history lacks one of its final batches.
A stop that had the same cause is [mended too](override-cut-short.md).

**Test.** `founder-returns-late.txt` failed without the fix, and seed 47 passes with it. The model has the step as a restart on an old disk, but has no rival overrides. It was not tried on real processes.

**Cost.** Until it is proven, that voter is one of the old disks that the cluster withstands, as it was after a `rejoin`. No format changes.

**Attack.** An independent reviewer found two faults, each with a test of one node in `startover_test.go` that failed before its fix.
A voter started over even after it had followed the override's leader, which may have made an inherited batch final that the majority had replaced. Rule 3 cannot see that, so such a voter halts, as it did before.
And it took the term of the first voter in its list, which may be a laggard, so that it halted for nothing, or forgot more terms than it had to. It now takes the latest.
The new nonce, the void witness, and the other users of the boot and the term were read, and nothing was found.

**Attack.** An independent tester attacked those two corrections (commit 9efb0ba) on real processes, with 61 overrides in which a voter was cut off at a random moment. Nothing was lost, all served again, and seven voters started over. None halted, so that branch was not reached.

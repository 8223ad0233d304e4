# `voters move` said that nothing was changed, after it had made a step

**How it showed.** The last step of a move was refused, after the successor had become a voter. The command ended with "nothing was changed".

**Who found it.** An independent tester of the fixes to archives.

**Cause.** The command passed on the replica's refusal, which speaks of one step.

**Fix.** After the first step, a refusal says that the change is partly made, and that the same command carries it on. Its code stays.

**Test.** `move-is-refused-halfway.txtar`, which failed without the fix. There the second step is refused, since that needs no timing.

**Cost.** None.

**Attack.** An independent tester ran it once on real processes. The text was right, but `--json` still said that nothing was changed. That has since been corrected.

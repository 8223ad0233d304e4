# Giving up on the newcomer of a move removed the voter that it was to replace

**How it showed.** A `voters move` waited for a machine that never started. Another operator removed the learner, and the waiting command removed the healthy voter.

**Who found it.** An independent review of release 1.1.0.

**Cause.** The wait ended as soon as the newcomer was no learner any more, whatever it had become.

**Fix.** The command fails if the newcomer is leaving or removed, after the wait and after its promotion. The removal also names its successor, and the replica refuses it if that has gone, against the very list that the change must follow.

**Test.** `move-given-up.txtar`, which fails without the fix, and `TestAVoterIsNotRemovedForASuccessorThatWasGivenUp`.

**Cost.** The request gains a field. A replica of 1.1.0 ignores it, which leaves only the command's own checks.

**Attack.** An independent reviewer read both orders of a move, with the newcomer removed at each step and the command repeated, and found nothing. The tests were run again on busy cores, and no new case was run.

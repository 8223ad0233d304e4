# `voters add` at the address of a former front door failed halfway, and could not be repeated

**How it showed.** The learner was admitted, and the command then failed to save the operator's `cluster.json`, before it wrote the newcomer's folder.

**Who found it.** An independent review of release 1.1.0.

**Cause.** That file still listed the observer at the same ports, so it was not valid. Any other failure to save it also ended the change.

**Fix.** A file that follows a list drops any observer whose name or port a member has taken. That also lets an observer whose name was given to a voter save its list. A file that cannot be saved is now a warning, and the other copy is still saved.

**Test.** `observer-becomes-voter.txtar`, which fails without the fix, and `TestAnObserverGivesWayToAMemberThatHasItsNameOrPort`. No test covers the warning.

**Cost.** None.

**Attack.** An independent reviewer read when an observer is dropped from a file, and what happens if one cannot be saved, and found nothing. The tests were run again on busy cores, and no new case was run.

# `upgrade` said that the rules were not changed, and then a stray copy changed them

**How it showed.** One copy of an activation was held up, and the next was refused for a passing reason. The upgrade went on, and was interrupted. It said "The rules were not changed", and the first copy then made version 2.

**Who found it.** An independent tester, by reading.

**Cause.** A refusal leaves no receipt, so it does not stop another copy. The upgrade forgot the doubt when it went on to wait or to stage again. The command also put the advice for three refusals before the doubt.

**Fix.** Every later error is `Unknown`, until the version is active, or a refusal shows that no copy has run or can. The command says so first.
Rollback, steering, quotas and levels send one request, whose doubt lasts to its end. A promotion is asked for again, but its failure already says that the change is partly made.

**Test.** `TestAnUpgradeRemembersThatACopyIsAstray` and `TestNoRefusalHidesAnActivationInDoubt`, which both fail without the fix.

**Cost.** The doubt is still reported after the stray copy's deadline.

**Attack.** An independent tester froze two of three real replicas early in each of 66 upgrades, and interrupted the command. Ten changed the rules, and each said so. None of the runs left an activation in doubt, so the new path was only read, and no fault was found in it.

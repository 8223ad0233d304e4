# A change of voters was refused for one that had just ended

**How it showed.** On replicas with injected delays, `rulebook voters remove c1` said "c1: removed". The next command, to remove b1, said "nothing was changed, because c1 is still leaving". Nothing was lost, and running it again was safe.

**Who found it.** A developer who ran the new scripts with delays, to find tests that fail now and then.

**Cause.** A command ends once the replica that it talks to shows the change. The next one planned from the leader's list, and the leader may execute a change later than a follower.

**Fix.** The plan starts from the latest list of the leader's era that any serving voter shows. The replica that takes each step still judges it.
If every voter that has the change stops serving in between, the refusal can still come.

**Test.** `TestAChangeOfVotersIsPlannedFromTheLatestListThatIsServed` checks the choice of the list, and fails if that is the leader's. No test holds a real leader back.

**Cost.** None.

**Attack.** An independent tester read the fix, and raced additions and removals among five real voters for 100 s, with pauses and load. There was no false success and no refused repeat, and 3,485 answers showed no violation.

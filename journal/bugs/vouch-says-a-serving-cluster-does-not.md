# `vouch` said that a cluster did not serve, while it did

**How it showed.** An independent tester of the operator's tools cut the power during `voters move`, while the old voter was leaving, and left the new one off. After `vouch` the cluster answered writes, but the command waited out its time and exited with 1.

**Cause.** It waited for a majority of the voters that it had found before the override. The removal then ended, so two of three served, and it wanted three of four.

**Fix.** Once a voter serves, it counts by that voter's list. `resolve` and `bootstrap` share the code.

**Cost.** One more round of statuses if the list has changed.

**Test.** `TestAnOverrideWaitsOnlyForThePresentVoters` fails without the fix.

**Attack.** Another independent tester reran the case and its control on real processes, and found nothing.

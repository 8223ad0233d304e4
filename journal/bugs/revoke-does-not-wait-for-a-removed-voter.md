# `revoke` did not wait for a voter that was cut off, and then removed

**How it showed.** An independent tester, attacking [the fix for learners](revoke-does-not-wait-for-a-learner.md), cut off a voter or a learner, removed it, and revoked a caller. The command ended at once, and the caller read the feed there for nine seconds.

**Cause.** The command asks only the present members.

**Fix.** It waits out the lease if the list of voters has any that was removed. The list does not say when.

**Test.** `revoke-waits-for-a-removed-replica.txtar`, which fails without the fix. The tester's script passes too.

**Cost.** Once a voter has been removed, `revoke` always takes 13 s to return. The revocation itself is no later.

**Attack.** Another independent tester ran that script on real processes, once with a voter and once with a learner, each cut off and then removed. `revoke` took 13 s, and the caller got nothing there afterwards. Reading the fix showed no other way. No override was tried with it.

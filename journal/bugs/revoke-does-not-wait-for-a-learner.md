# `revoke` did not wait for a learner that was cut off

**How it showed.** An independent tester interrupted `voters add`, cut off the learner, and revoked a caller. The command ended at once, and the caller read the feed there for nine seconds.

**Cause.** The command asked the voters and [the observers](revoke-does-not-wait-for-a-cut-off-observer.md), and a learner is neither.

**Fix.** It finds the learners as `archive --retire` does.

**Test.** `revoke-waits-for-a-cut-off-learner.txtar`, which fails without the fix. The tester's script passes too.

**Cost.** While a learner is out of reach, or was never started, `revoke` takes 13 s to return.

**Attack.** An independent tester cut links between real processes. `revoke` waited for a learner, with `--addr` too, and for an unlisted observer while a learner served. The caller then got nothing there.
But if the cut-off voter or learner was removed just before, `revoke` returned at once, and the caller read the feed there for nine seconds.

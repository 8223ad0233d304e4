# A change of voters waited for ever if the voter that it talked to could not reach the learner

**How it showed.** One link was cut, between a follower and the newcomer. The newcomer served, and `voters add` went on waiting for it to catch up, whenever its client had picked that follower.

**Who found it.** An independent tester.

**Cause.** The wait, and the check before a promotion, went by that one voter's view. A client never leaves a voter that serves.

**Fix.** If that voter does not see the learner serve, the command asks the leader, which feeds it. The promotion goes to the one that saw it.

**Test.** `TestAPromotionNeedsOnlyTheLeaderToReachTheLearner`, which fails without the fix. The tester's script, which depends on the client's choice, passed nine runs of nine.

**Cost.** One more status for each poll. The command still waits if it cannot reach the leader either.

**Attack.** A second tester read the fix and ran the first one's script six times on real replicas, and found no bug. A learner that the leader itself cannot reach was not tried.

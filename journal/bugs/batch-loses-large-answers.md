# `call --batch` lost answers although nothing had failed

**How it showed.** With replies of 20 to 60 KB on busy cores, `--answers` lacked up to 1,183 of 12,000 lines. Every call ran once, and the report said how many answers were lost.

**Who found it.** An independent tester of the clients.

**Cause.** A call of a sequence has no receipt, so its answer is given only once. The Go client resent such calls as soon as their replica was some milliseconds late, and ignored the first answer.
Also, 4,096 calls were under way whatever the size of their replies, and a replica drops replies beyond 8 MiB unread.

**Fix.** A call of a sequence that has been sent stays with its replica, until the connection fails or has brought no answer for a quarter of the timeout. A file's window narrows to 4 MiB of its largest reply so far.

**Test.** `TestALateReplicaStillAnswersACallOfASequence` and `TestNoMoreRepliesAreUnderWayThanAReplicaKeeps`, which failed without their fixes. The finder's script still lost answers with only the first, and none in two runs with both.

**Cost.** A file of calls stands still for 2.5 s, by default, if its replica freezes. With replies of 60 KB it took 13 to 19 s where it had taken 10 s, on two cores.

**What is left.** A failed replica took its answers with it, and a sudden change from small replies to large ones could lose some. [Replicas now remember the latest](batch-loses-answers-at-a-failure.md). A window that was safe for any reply would hold about a hundred calls.

**Attack.** An independent tester read the fix, and ran files of 120,000 small calls on real processes, through freezes, cuts, kills and two revocations. In the ten rounds that were examined, the balances and the advice were right. Answers were lost only at a kill, and that was reported. Large replies and `forbidden` were not tried.

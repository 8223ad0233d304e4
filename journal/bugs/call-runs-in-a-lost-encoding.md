# A call ran in a new history with the encoding of the lost one

**How it showed.** After an override that lost writes, or a restore, a version's number may stand for other rules. The Go client sent calls that it had encoded by the lost version, and the new one ran them with their fields misread.

**Who found it.** An independent tester, on real processes.

**Cause.** [The earlier fix](refused-call-keeps-a-lost-encoding.md) left two ways open.

- The client learned of a history only from an answer or a pong. But it also moves on a pulse, which named none. Reading showed more such ways: a call that names its replica, one that observers may not pass on, and any call without TLS, where a ping names no history.
- A call that may have run was resent with its old bytes, even once the client knew of the new history.

**Fix.** A replica that serves names its history in each pulse. Commands wait for a pulse before they leave on a stream that has not itself described the newest version that the client knows.
A replica that has described a version has released it, so it cannot serve in a history that has lost it.

A call that may have run is encoded again too. If the bytes are the same, it is resent. Otherwise it fails as `other_history`, and a write has `Unknown` set. A call that was being encoded just as the history changed is now encoded again as well.

**Cost.** One round trip before commands leave on such a stream, until an answer or a pong there has described the version. A pulse is 18 bytes longer.

**A pulse that names no history.** A replica's pulse names none until it has noticed that it serves, which may take a quarter of a second, and the client took any pulse as leave to send. That stayed open in 1.2.0.
Now only a named history unblocks a link. After a pulse without one, the client pings. A pong names the history, and a refused ping is passed on to the waiting calls as their own refusal, so they move or fail as quickly as before.
A pong with no history ends the link, since only a release before 1.2.0 sends one. Pings now go by the stream on gRPC too, where the method `Ping` had named no history.

As a backstop, each message of commands names the history in which it was encoded, and a replica in another refuses them, retryably, as `other_history`. That refusal does not name the replica's history: it may be the lost one, and the client would then adopt it. The client pings.
It costs 18 bytes for each message, and an atomic load for each command. A replica of 1.2.0 ignores the field, so there the client's rule stands alone.
`TestNoCallLeavesInALostEncodingAfterAPulseThatNamesNoHistory` and `TestACallThatWasEncodedInAnotherHistoryDoesNotRun` show the two halves.

**Tests.** `TestNoCallLeavesInTheEncodingOfALostHistory`, `TestALinkThatHasNotDescribedTheRulesIsAskedForItsHistory` and the last part of `TestAClientForgetsTheVersionsOfALostHistory`. Each failed without the fix.
The last uses two real replicas inside the test.

**Attack.** Another independent tester rebuilt the case with three real voters: a `vouch` lost version 2, and the new version 2 took two arguments by each other's numbers. Before the fix, a resend and a call that named its replica ran with them swapped.
With it, the resend failed as `other_history` with an unknown outcome, and the others ran rightly. With the same rules, all were answered. With replicas of release 1.1.0, all four kinds of call were still misread.
Voters and an observer were then frozen and killed under load, across an upgrade and a rollback, once on this release and once on 1.1.0 with one voter replaced. Of 255,000 calls, none failed, ran twice or took over 1.2 s, and two batches of 900,000 got every answer in order.
The attack found [one regression](pulse-makes-a-distant-replica-late.md), which is fixed. A lead of the tester's held too: `hear` added a pong's descriptions before it noted the history, so a writer that woke between the two sent without waiting.
Both now happen under one lock, and `TestRulesAndTheirHistoryAreLearnedAtOnce` fails without that.

**Attack on that lock.** Another independent tester found no deadlock by reading: nothing takes the client's lock while it holds that of the descriptions.
Eight callers then made 68,000 writes on three real voters, through three upgrades and three rollbacks, while each voter was frozen and killed in turn, and the callers were frozen too.
None hung or took over 3 s, only calls with `Once` failed, and every balance agreed with the answers. The history did not change in that run.

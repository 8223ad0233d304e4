# A call ran in a new history with the encoding of the lost one

**How it showed.** After an override that lost writes, or a restore, a version's number may stand for other rules. The Go client sent calls that it had encoded by the lost version, and the new one ran them with their fields misread.

**Who found it.** An independent tester, on real processes.

**Cause.** [The earlier fix](bug-refused-call-keeps-a-lost-encoding.md) left two ways open.

- The client learned of a history only from an answer or a pong. But it also moves on a pulse, which named none. Reading showed more such ways: a call that names its replica, one that observers may not pass on, and any call without TLS, where a ping names no history.
- A call that may have run was resent with its old bytes, even once the client knew of the new history.

**Fix.** A replica that serves names its history in each pulse. Commands wait for a pulse before they leave on a stream that has not itself described the newest version that the client knows.
A replica that has described a version has released it, so it cannot serve in a history that has lost it.

A call that may have run is encoded again too. If the bytes are the same, it is resent. Otherwise it fails as `other_history`, and a write has `Unknown` set. A call that was being encoded just as the history changed is now encoded again as well.

**Cost.** One round trip before commands leave on such a stream, until an answer or a pong there has described the version. A pulse is 18 bytes longer.

**Limits.** A pulse names no history at a replica of release 1.1.0, nor for up to a quarter of a second after a replica has begun to serve. The client then still needs a pong or an answer first, and gets none if it moves on a pulse or names that replica.

**Tests.** `TestNoCallLeavesInTheEncodingOfALostHistory`, `TestALinkThatHasNotDescribedTheRulesIsAskedForItsHistory` and the last part of `TestAClientForgetsTheVersionsOfALostHistory`. Each failed without the fix.
The last uses two real replicas inside the test. The tester's case was not rebuilt with separate processes.

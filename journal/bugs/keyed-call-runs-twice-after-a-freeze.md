# A keyed call that waited in a frozen replica's socket ran a second time

**How it showed.** A top-up was sent to a stopped replica, and then to another, which answered. When the first went on, after the key's life, it read its copy and ran it.

**Who found it.** An independent review of release 1.1.0.

**Cause.** A call with a key and no deadline got one when it was read, however long it had lain unread.

**Fix.** The [receipt's grace](timely-resend-runs-twice.md) covers a stall of up to 10 s. Package `stall` notices longer ones, by both clocks, on the goroutine that reads the call. A keyed call with no deadline, on a connection that is older than the stall, is then refused, and the connection is closed.
The same mistake was in a stream whose window had been full for long, and in the Diameter gateway's events. Both now do the same.
What waits outside the replica, in a proxy, in gRPC's client or behind a pipelined HTTP/1.1 request, cannot be dated here. Its caller must state a deadline.

**Test.** `TestATryAtAFrozenReplicaDoesNotRunAgain` freezes for 9 s, which the grace alone covers. So `TestATryThatOutlastsItsReceiptInASocketDoesNotRunAgain` (`long`) freezes a lone voter for 75 s. With three voters it passed even without the watch, on a busy machine.
Also `TestAStreamThatWasHeldBackCannotDateItsCalls` and `frozen-gateway.txtar` (`long`). All four failed without their part of the fix.

**Cost.** After a stall of 10 s, or a step of the wall clock by as much, each older connection loses one round of keyed calls to a retryable refusal. So does a stream that ignores `Answers.limit` for 10 s and gives ids without deadlines. One lock and one reading of the clock for each such call, not measured.

**Attack.** An independent reviewer froze a real process while a copy waited for its TLS handshake, and [it ran twice](copy-waits-for-its-handshake.md). That is fixed. The watch for stalls and the held-back stream were only read.

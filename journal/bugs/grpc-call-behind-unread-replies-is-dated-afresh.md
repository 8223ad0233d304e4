# A call that lay behind unread replies was dated afresh

**Found by** an independent test of the clients, by a model.

**How it showed.** A gRPC caller's way back was blocked. A top-up with a key of five seconds lay unread for twenty, got a new deadline when it was read, and ran. A copy could so outlive its receipt, though four tries did not get one to pay twice.

**Cause.** A replica refuses to date a call if its connection has gone unread for ten seconds. It counted the reader's waits for its pace and for a place, but not those for a blocked write. gRPC, HTTP/2 and HTTP/1.1 all stop reading then.

**Fix.** The socket itself counts how long its writes wait, beneath every protocol.

**Test.** `TestACallBehindUnreadRepliesCannotBeDated`.

**Cost.** Two readings of the clock for each write. A caller that reads a long reply very slowly, and then sends a key with no deadline on that connection, gets one retryable `timeout`.

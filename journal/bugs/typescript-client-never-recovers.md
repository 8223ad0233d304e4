# The TypeScript client never recovered from a pause

**How it showed.** After the replicas stood still for 3 s, under 2% of 1,700 calls a second were answered. The rest ran, and ended as `Unknown`.

**Who found it.** An independent test of release 1.5.0 (a model).

**Cause.** The oldest waiting call was sent with whatever time it had left. Its silence then shunned a healthy replica and closed the connection, so the next calls spent their time on a handshake.

**Fix.** A call leaves the queue as `overloaded` once it has less than the usual patience left, or half of its timeout if that is less.
In all three clients, a try that its timeout cut short does not count against the replica. Such silences add up, though, or a caller whose timeouts are all short would never leave a frozen replica.

**Test.** `checkQueue` and `checkShortTimeouts`, in `TestClientsRecover`.

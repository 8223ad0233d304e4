# A forked Python worker hung for good

**How it showed.** Once in 300 to 1,600 forks, a worker waited inside OpenSSL, far beyond its timeout.

**Who found it.** An independent test of release 1.5.0 (a model).

**Cause.** Another thread was in a handshake, so the fork copied one of OpenSSL's locks while it was held.

**Fix.** OpenSSL now works on buffers, and never waits for the network. Each of its steps passes a gate, which a fork closes until the steps under way have ended. Any number may run at once.
Threads that use OpenSSL outside the client are beyond its reach.

**Test.** The Python driver forks during a slowed handshake, in `TestCalls`.

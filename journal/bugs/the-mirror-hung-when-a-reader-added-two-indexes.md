# The mirror hung when a reader added two indexes

**Found by** an independent test (a model).

**How it showed.** A transaction indexed `history` and then `movements`. It and the mirror waited for each other for good.

**Cause.** The booker held its locks while it waited in Go for the connections that write the history, so PostgreSQL saw no deadlock.

**Fix.** Those commit before the booker begins. The two no longer overlap, which costs some throughput in a burst; we did not measure how much. A `lock_timeout` would have restarted the replay at each long build of an index.

**Test.** `readers.txtar`.

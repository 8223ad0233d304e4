# The mirror wrote to two servers in a failover

**Found by** an independent test (a model).

**How it showed.** An old primary came back while the mirror was opening its eleven connections. The survivor had the position and the totals, and silently lacked five of seven payments in `history`.

**Cause.** Each connection went through the list of hosts afresh, and nothing checked that it had reached the server with the writer's lock.

**Fix.** The first session takes an advisory lock with a random number. Every other must find that lock held, which no other server can show. They also dial only the address that the first reached, so they no longer wait for a silent host one by one.

**Test.** `two-servers.txtar`.

# One caller's flood of requests starved a replica, until it refused others with `no_majority`

**How it showed.** [An attack](../attacks.md#what-is-left) found it, and we repeated that on three voters, with two cores for the one that 24 HTTP/2 connections flooded. Another name made one call at a time for six seconds.
Each figure is from one run, on a busy machine.

| Flood | Before: answered, refused, median wait | After |
|---|---|---|
| Surveys that are reset at once | 1, 8, 721 ms | 278, 0, 1 ms |
| Look-ups of a record | 3, 4, 894 ms | 277, 0, 1 ms |
| Statuses | 2, 0, 5.4 s | 278, 0, 1 ms |
| Calls of an unknown method | 4, 1, 1.4 s | 273, 0, 1 ms |
| An unknown path | 6, 0, 1.3 s | 277, 0, 1 ms |
| HTTP/2 pings | 12, 0, 527 ms | 275, 0, 1 ms |
| Sound calls, far more than the limit | 4, 0, 1.6 s | 26, 0, 210 ms |

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** The governor limits only commands. Other requests and frames were served as fast as they came, and the loop waited behind their goroutines.

**Fix.** Each name pays for them from an account that fills with time, and its connections go unread while it is in debt. The reader waits, and not the handlers, since those would pile up as connections were closed and opened.
[A later fix](pace-debt-locks-a-name-out.md) refuses requests beyond the pace, and slows the reader only for the refusals.
A call that has lain unread for 10 s because of that is refused if it needs dating, as on a stream. Single gRPC requests that are not calls pay too.
We did not try floods of handshakes, of large bodies, of gRPC's own frames, or of refused commands on a stream or in single gRPC calls. Those are not charged.

**Test.** `TestAFloodThatBypassesTheLogIsSlowedDown` requires each of seven floods to take as long as it costs. All seven failed before the fix.

**Cost.** A name that needs more is slowed, with its sound calls on the same connections: a proxy that passes on over 2,000 wrong calls a second to one replica, say. An HTTP/2 call that does not go the short way is limited to 20,000 a second.
A call that does pays nothing, and one over HTTP/1 takes a lock, which was not measured.

**Attack.** An independent tester found two new bugs on real processes: [a name could be locked out](pace-debt-locks-a-name-out.md), and [waiting requests escaped the budget](http1-headers-escape-the-budget.md). The dating of calls that were slowed down was only read.

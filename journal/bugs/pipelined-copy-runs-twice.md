# A copy that waited in an HTTP/1.1 pipeline ran twice

**How it showed.** A payment with a key of five seconds was sent again at once, behind 1,200 other calls on one connection. The replica got to it after 80 s, and ran it.

**Who found it.** An independent test of release 1.5.0 (a model).

**Cause.** A keyed call with no deadline is dated when it is parsed. The time for which its connection lay unread, while earlier calls were answered, was not counted.

**Fix.** `pipeline.go` keeps the earliest time at which the request in hand can have arrived, from when the socket was last seen empty. At ten seconds the call is refused as `timeout`, like any other that cannot be dated.
Adding up the waits until the connection runs dry would have been simpler. But it would refuse a caller that always has two or three young requests under way.

**Test.** `TestACallThatWaitedInAPipelineCannotBeDated`, for both parsers, on a simulated clock.

**Cost.** Three readings of the clock for each HTTP/1.1 call, not measured.

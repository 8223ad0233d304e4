# A Go client kept a dead second connection

**Who found it.** An independent test of faults that other systems have met, by a model.

**How it showed.** Its calls were answered, while every other request timed out, until the kernel gave the connection up.

**Cause.** Pings and pulses go by the stream of calls, so they vouched for a connection that they do not use.

**Fix.** While a request waits, or after one was abandoned, the client probes a silent second connection once a second. If four probes go unanswered while the stream speaks, it closes that connection, and the request is sent again. gRPC's keepalive would begin only after ten seconds, and would also end requests to a replica that has merely paused.

**Test.** `TestADeadSecondConnectionIsReplaced`.

**Cost.** A probe and a pulse every two seconds during a slow request. Calls do no more work.

# A repeated probe hung a test of the transport

**Found by** CI: `TestADeathIsReportedAndARestartIsFound` waited for ten minutes, until we took its goroutines' stacks.

**Cause.** It was in the test's harness. `reach` sends a text every 20 ms until it arrives. On a busy machine two copies got through, and the receiver's callback waited for somebody to take the second.
That link then read nothing more, and so never saw its peer's end. A real replica's callback does not wait like that.

**Fix.** The harness drops further copies of the probe. No limit or assertion changed.

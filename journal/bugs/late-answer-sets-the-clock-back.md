# A late answer set the Go client's clock back

**How it showed.** An independent test (a model) saw it by reading. An answer that lay unread while the client was paused would date its next calls that much too early, so they would get `deadline_passed`.

**Cause.** The client took the time in each message for the present.

**Fix.** The cluster told that time at some moment between the request's leaving and the answer's being read. The client keeps its own idea of the time if that fits.

**Test.** `TestALateAnswerDoesNotSetTheClockBack`.

**Cost.** One look-up in a map for each message of answers, not measured.

# A refused call kept the encoding of a lost history

**How it showed.** An independent tester suspected it from reading. In a test, a call that waited while the history changed left with its two arguments under each other's numbers.

**Cause.** [The client encoded again](client-keeps-lost-descriptions.md) only calls that had never been given to a connection. It missed those that were queued on one, or had been refused for certain.

**Fix.** It now encodes again every call of which no attempt may have run. One that is under way waits for its refusal. Each keeps its id and its deadline.
A call that was cut off, or whose outcome is unknown, kept its bytes, since a resend must be the same command.

**That was not enough.** The new rules could misread such a resend, and the client could send any call to the new history before it had heard of it. [A later fix](call-runs-in-a-lost-encoding.md) deals with both.

**Cost.** None.

**Test.** `TestNoCallLeavesInTheEncodingOfALostHistory`, whose first cases failed without the fix.

**Attack.** Another independent tester found no double run and no race by reading. On real processes, 400 workers under the race detector got 30,562 right answers across three overrides.
The rules were the same in each history, so only the test covers a changed encoding.

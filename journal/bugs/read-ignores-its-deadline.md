# The Go client dropped the deadline of a read

**How it showed.** An independent tester gave a read a `Deadline` of an hour ago, and no `ID`. It was answered.

**Cause.** A deadline travels only with an id, and a read got one only for an `ID` or a `Lifetime`.

**Fix.** A `Deadline` gets it one too.

**Cost.** Such a read keeps a receipt until its deadline, like any command with an id.

**Test.** `TestAReadKeepsToItsDeadline`, which failed without the fix.

**Attack.** Another independent tester read the change, and found no bug. But such a read can now be refused as a write can, with `deadline_too_far` or `receipts_full`.

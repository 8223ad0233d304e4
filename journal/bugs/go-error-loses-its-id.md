# Two errors of the Go client lacked the command's id, so the documented resend ran it again

**How it showed.** An independent tester got `bad_reply`, and sent the top-up again with the error's `ID` and `Deadline`, as documented. Both were zero, so it was credited twice.
The same happened to a loop whose resend had failed before it left the client.

**Cause.** `Call` made that error from the answer, which had no id. And a call's errors took the id from its message, which is filled in only once it is about to leave.

**Fix.** The answer keeps both. An error has at least those that the caller gave.

**Test.** `TestEveryErrorNamesItsCommand`, which fails without either half. The tester's program passes too.

**Cost.** An answer is 24 bytes larger.

**Attack.** An independent tester made 12,982 calls to real replicas that were being killed, and resent each with the `ID` and `Deadline` of its latest error. Its clients were also closed, full or new. The 33,510 errors included 1,710 of `bad_reply`. None lost or changed an id or a deadline, and each call ran once.

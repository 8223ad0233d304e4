# A gateway that had stood still gave out a grant whose reservation had expired

**How it showed.** Gateways were paused for five minutes between sending a command and reading its answer. Six of twenty then gave a full grant, although its money had been granted to another session.
An independent tester of the Diameter gateway found it.

**Cause.** The gateway took the answer's age from the client's clock. Every message sets that clock, so one that had lain unread set it back by the whole pause.

**Fix.** The gateway adds the time that the attempt took by its own clock, since the answer cannot have lain unread for longer.
Never letting the client's clock go back would leave it wrong for good after one replica had told it a time that was too late.

**Test.** `TestAnAnswerAgesWhileItLiesUnread`, which failed without the fix.

**Cost.** A late copy's grant may be shorter than it need be, by as long as its attempt took. Answers under two minutes old are unchanged.

**Attack.** Another independent tester read the fix, and reran the finder's script once on real processes. None of the twenty gateways gave such a grant. No new case was run.

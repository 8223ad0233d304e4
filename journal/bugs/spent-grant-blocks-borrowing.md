# The remains of a grant kept a service from the one that it shared

**How it showed.** A service was granted a bundle together with another, reported alone, and was billed 7.00 in money. An earlier grant of its own was over, but its reservation was still there. An independent tester of the Diameter gateway and Lanterna's rules found it.

**Cause.** An entry with any reservation of its own did not borrow. But one stays after its report while a request is missing, and a joint report on several services ends none of theirs.

**Fix.** Reservations that have ended no longer count against borrowing. One that has not ended bars only the grants that are no later than itself.
Letting every entry borrow from all would be simpler, but a service that overran its grant would then take the cover of those that were granted with it.

[Pools of cover](../pools-of-cover.md) has since replaced these rules for borrowing.

**Test.** `TestAGrantThatIsOverDoesNotKeepAServiceFromASharedOne`, whose three cases failed without the fix.

**Cost.** A service that overruns its grant may take the cover of a later grant in its group, since a `part` does not tell whether it shares that one.
Reservations that a joint report gave back still hold their units until they expire.

**Attack.** Another independent tester reran the finder's script on real processes, and it passed. So did 4,800 random sessions, but those pass without the fix too. A directed case showed that a loan piles up reservations ([its entry](a-loan-piles-up-reservations-until-4010.md)).

**Attack.** An independent tester attacked the present rules as a whole, on real processes, and found four new bugs: see [Pools of cover](../pools-of-cover.md#attack).

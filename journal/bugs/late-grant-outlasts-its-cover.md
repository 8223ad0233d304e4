# A grant that was answered late stayed valid after its reservation had gone

**How it showed.** A copy of an initial request, sent 160 s after the first, got its grant with a Validity-Time of 150 s. The reservation had 140 s left, after which its money could be granted again.

**Who found it.** An independent reviewer of [the fix for uncovered grants](grants-lose-their-cover.md).

**Cause.** A copy is answered from the receipt, and the gateway repeated the time in it. The reservation runs from when the command ran.

**Fix.** The gateway shortens the Validity-Time of an old answer, so that 30 s of the reservation are left for the report. Answers under two minutes old are unchanged.
One that is older than its whole reservation keeps its result, and grants nothing. At first it carried its grant for 1 s, in which any amount can be used.

**Test.** `old-grant.txtar` in `TestCopiesThatWait` (`long`), which failed without the fix, and `TestAnAnswerGrantsNothingOnceItsReservationHasExpired`.

**Cost.** After such an answer the network reports sooner.

**Attack.** An independent reviewer read the fix and ran nothing against it. They noted that a copy which was answered after 300 s carried a grant with no cover, which is now fixed.

**Attack.** An independent tester paused real gateways for five minutes, and [got a grant with no cover](woken-gateway-grants-without-cover.md).

# A grant that was answered late stayed valid after its reservation had gone

**How it showed.** A copy of an initial request, sent 160 s after the first, got its grant with a Validity-Time of 150 s. The reservation had 140 s left, after which its money could be granted again.

**Cause.** A copy is answered from the receipt, and the gateway repeated the time in it. The reservation runs from when the command ran.

**Fix.** The gateway shortens the Validity-Time of an old answer, so that 30 s of the reservation are left for the report. Answers under two minutes old are unchanged.
One that is older than its whole reservation still carries its grant, for 1 s, since a copy must get the first answer's result.

**Test.** `old-grant.txtar` in `TestCopiesThatWait` (`long`), which failed without the fix.

**Cost.** After such an answer the network reports sooner.

**Attack.** An independent reviewer read the fix and ran nothing against it. They noted what it admits: a copy that is answered after 300 s carries a grant of 1 s that has no cover.

# A joint report takes the cover of one that it has overtaken

**How it showed.** An independent tester of Lanterna's rules had two services granted together, then apart, and then reported on together, while the report on the first grant was overtaken.
On money for 1,200 s, 1,800 s were granted. With a bundle, 600 s were billed in money. It took no upgrade, and came up once in 2,334 random sessions.

**Cause.** The later report has the first grant's part, so it draws that as its own, and notes no loan. The grants that it used are released, and the overtaken report finds no cover.

**Fix.** Every draw is a loan, so the grants that are over repay the one that still awaits a request. See [Pools of cover](../pools-of-cover.md), also for the cost.

**Test.** `TestAJointReportLeavesAnOvertakenReportItsCover` and `TestShortHistoriesKeepTheirCover`, which failed without the fix.

**Attack.** An independent tester attacked the present rules as a whole, on real processes, and found four new bugs: see [Pools of cover](../pools-of-cover.md#attack).

# A loan piled up reservations until the session got 4010

**How it showed.** Two services were granted together once, and went on apart. At the 16th update the session held 32 reservations, and got 4010. So did sessions whose first grant came from release 1.1.0's gateway,
and one of those got 4012 with money left. An independent tester of the fixes to Lanterna's rules found it.

**Cause.** Nobody reports on the lender under its own name, so it is awaited until it expires. Whole ended reservations stayed to make up for its loan: many small remainders, or one that was far larger than the debt.

**Fix.** At first, what stayed was cut to the debt and merged. That still held up to the amount of the loan, even if the report could have meant no other grant.
Now such a loan is forgiven, ended reservations repay the others and go, and so does a reservation that can claim nothing. See [Pools of cover](../pools-of-cover.md), also for the cost.

**What stays open.** A grant that another service may still be using [stays reserved](idle-report-leaves-a-stale-grant.md). That includes what it got back for a loan that may have meant another grant.

**Test.** `TestALoanHoldsNoMoreThanWasLent` and `TestAGrantThatAServiceUsedUpHoldsNothingMore`, which failed without the fix.

**Attack,** on the first fix. Another independent tester ran 6,024 random sessions on real processes, and directed cases. They showed two older bugs: [a joint report takes another's cover](joint-report-takes-an-overtaken-reports-cover.md), and a loan has a bundle billed in money ([its entry](a-loan-bills-a-bundle-in-money.md)). The expiry of merged remainders was not tried.

**Attack.** An independent tester attacked the present rules as a whole, on real processes, and found four new bugs: see [Pools of cover](../pools-of-cover.md#attack).

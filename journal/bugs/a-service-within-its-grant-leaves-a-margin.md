# A service within its grant leaves a margin

**How it showed.** An independent tester of [the pools of cover](../pools-of-cover.md) had 300 s granted to service 3, and then 300 s to services 1 and 2 of the same rating group. Services 1 and 3 each reported 300 s.
On real processes a margin then held the price of 300 s that were paid for, so 100 s were granted where 400 were free. It lasts until the list is named, or for 300 s. No fault, upgrade or overshoot is needed.
The margins caused this: the rules of commit d98291b granted 400 s.

**Cause.** Service 1 [borrows from service 3](a-single-service-takes-another-singles-terms.md), whose grant is the oldest. Service 3 then outruns its emptied grant, which `drawOwn` takes for an overshoot, so the pool is in doubt.

**Fix.** That of the other entry, and this bug is still open where that one is. We keep the margins, since without them [money is granted twice](an-overshoot-lets-a-top-up-be-granted-twice.md).

**Test.** `TestAServiceOnItsListsGrantLeavesNoMargin` failed without the fix.

**Attack.** An independent tester reran the finder's case on real processes: 400 s were granted, and 100 s without the fix. The open cases were not tried.

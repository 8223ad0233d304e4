# A loan bills a bundle in money

**How it showed.** An independent tester of the fixes to Lanterna's rules had the last 600 s of a bundle granted to two services together, or to their whole rating group. One service reported 60 s, was granted 300 s, and reported those.
They cost 0.55, while 540 s stayed in the bundle. It took no upgrade and no fault. With the first grant to that service alone, they cost nothing.

**Cause.** The service's report borrows from the joint grant. That grant [stays reserved for 300 s](a-loan-piles-up-reservations-until-4010.md), since its own report may still come, and it keeps the bundle's units aside.
So the next grant is bought. When that is reported on, `settleAll` finds no free units in the bundle, and does not look at those which the session itself has set aside.

**Fix.** Before a report pays for bought units, they change places with bundled units of its pool, whose holder gets the money as its cover. See [Pools of cover](../pools-of-cover.md), also for the cost.

**Test.** `TestServicesThatGoOnApartUseTheirBundleBeforeMoney` and `TestShortHistoriesKeepTheirCover`, which failed without the fix.

**Attack.** An independent tester attacked the present rules as a whole, on real processes, and found four new bugs: see [Pools of cover](../pools-of-cover.md#attack).

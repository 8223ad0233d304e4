# A late grant prices the current one

**How it showed.** An independent tester of [the fix for crossed grants](an-overshoot-takes-an-overtaken-reports-cover.md#if-two-requests-cross) delayed request 1, from the zone `world`. Request 2 was granted 100 s at home, and then request 1 was granted 100 s that the network never used.
Request 3 reported 100 s from the world. On real processes, under v2, they cost 1,200,000, where 133,334 were set aside.
If request 3 comes in order, the bug is older than that fix. If the termination overtakes it, that fix caused it. Undoing the fix would mend only that half, and bring back its own case.

**Cause.** `drawOwn` takes an entry's own grants newest first. The rules cannot tell which of two crossed grants the network used.

**What failed.** We tried two rules. Each mends both halves, and each overcharges another report that is within its grant. The prices below are v1's, and every grant and report is of 100 s.

1. Draw on the cheapest own grant first: one with bundled units, and then the lowest rate. After the same two grants, request 4 reports usage at home and overtakes request 3.
   It takes the home grant, which leaves the dear one to request 3. The session costs 1,350,000, where it now costs 300,000.
2. Do so only while no request of the session is missing. That mends the case above, but what is left of an ended grant also repays lenders.
   A list is granted at home. A single service's two requests cross as before, and request 1 also reports usage with no grant, which borrows the list's.
   Request 3 reports at home and takes the cheap grant, so the list is repaid with the dear one. Its report from the world costs 1,200,000, where it now costs 150,000. The first rule does this too.

Under both, looking for the cheapest also took too much fuel. After two crossed requests of 32 entries with one name, a report of 204 entries ran out, where it now takes 578,000.

We did not run a third rule, which takes the cheaper grant only where that lowers the price of the report itself. By reading, the same cases defeat it once the report that is made at home comes from `europe`.

**Test.** `TestACrossedGrantLeavesTheOtherItsTerms` is expected to fail. The bug is open.

**Fixed in release 1.3.0.** An overtaken request is told of the later grant, and gets no second one, so that test passes. See [One quota for each name](../one-quota-for-each-name.md).

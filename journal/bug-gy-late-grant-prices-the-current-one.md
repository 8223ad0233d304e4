# A late grant prices the current one

**How it showed.** An independent tester of [the fix for crossed grants](bug-an-overshoot-takes-an-overtaken-reports-cover.md#if-two-requests-cross) delayed request 1, from the zone `world`. Request 2 was granted 100 s at home, and then request 1 was granted 100 s that the network never used.
Request 3 reported 100 s from the world. On real processes, under v2, they cost 1,200,000, where 133,334 were set aside.
If request 3 comes in order, the bug is older than that fix. If the termination overtakes it, that fix caused it. Undoing the fix would mend only that half, and bring back its own case.

**Cause.** `drawOwn` takes an entry's own grants newest first. The rules cannot tell which of two crossed grants the network used.

**Test.** `TestACrossedGrantLeavesTheOtherItsTerms` is expected to fail. The bug is open.

# One service's report releases the earlier gateway's grant to several

**How it showed.** An independent tester of [the last fix to former grants](stale-grant-bills-a-bundle-in-money.md) had the gateway of 1.1.0 grant all the money to two services with no Rating-Group. One reported through the new gateway, and 1,140 s were granted on money for 600 s.

**Cause.** That gateway files such a grant just like one to the first service alone, and that fix ended what a report drew on. Release 1.1.0 did the same.

**Fix.** Only a report under a grant's own name ends it. An earlier try at that billed bundles in money, which the exchange of [Pools of cover](../pools-of-cover.md) now prevents.

**Test.** `TestOneServiceDoesNotReleaseTheEarlierGatewaysJointGrant`, which failed without the fix.

**Cost.** The rest of a grant to one service alone [stays reserved too](idle-report-leaves-a-stale-grant.md).

**Attack.** An independent tester attacked the present rules as a whole, on real processes, and found four new bugs: see [Pools of cover](../pools-of-cover.md#attack).

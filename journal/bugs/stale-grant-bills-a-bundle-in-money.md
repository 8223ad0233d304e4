# The rest of an old gateway's grant stayed reserved, and a bundle was billed in money

**How it showed.** A gateway of release 1.1.0 granted the last 600 s of a bundle to a service with no Rating-Group. A new gateway got reports of 60 s and 300 s, which cost 0.55 while 540 s stayed in the bundle.
Other sessions got 4012 with 98% of their money left, or 4010 for 16 of 24 services. There was no fault. An independent tester of the fixes to Lanterna's rules found it.

**Cause.** Since [an earlier fix](service-releases-a-rating-groups-grant.md), a former reservation ended only when it was empty. Its remainder kept its units, its money and its place for 300 s, so the next grant was bought with money.

**Fix.** At first a former reservation was again ended when a report drew on it. That granted money twice, and did nothing for an entry with both a Rating-Group and a Service-Identifier.
Now the remainder stays, but a report takes its bundled units in exchange for money, and an account has room for 64 reservations during the upgrade. See [Pools of cover](../pools-of-cover.md), also for the cost.

**What stays open.** The early 4012, which [cannot be avoided](idle-report-leaves-a-stale-grant.md) without granting money twice.

**Test.** `TestAServiceOfARatingGroupUsesTheBundleThatTheEarlierGatewayReserved` and `TestTheEarlierGatewaysGrantsLeaveRoomForNewOnes` failed without the fix. Also `TestAServiceUsesTheBundleThatTheEarlierGatewayReserved`.

**Attack,** on the first fix. An independent tester ran 439 random sessions through both gateways, which were clean, and found two more cases: [a joint grant](one-service-releases-a-joint-old-grant.md) and [a report of nothing](idle-report-leaves-a-stale-grant.md).

**Attack.** An independent tester attacked the present rules as a whole, on real processes, and found four new bugs: see [Pools of cover](../pools-of-cover.md#attack).

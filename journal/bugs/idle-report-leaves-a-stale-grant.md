# A report of nothing leaves the other gateway's grant reserved

**How it showed.** An independent tester of [the last fix to former grants](stale-grant-bills-a-bundle-in-money.md) moved a session between the gateways of two releases with a report of 0 units. It then got 4012 with all its money left, or paid money while its bundle had units.

**Cause.** The grant was filed under another name, so the report did not end it.

**Fix,** of the wrong charge. The service's usage takes the bundled units that the old grant holds. See [Pools of cover](../pools-of-cover.md).

**What stays open, and why no fix is possible.** The rest of the old grant stays reserved until it expires, whether the report was of nothing or of a part. Take an account with money for 600 s, and two histories:

| | One service | Two services |
|---|---|---|
| Through the gateway of 1.1.0 | Service 1 is granted 600 s | Services 1 and 2 are granted 600 s together |
| Through the new gateway | Service 1 reports 0 s, and asks for 60 | The same |
| Afterwards | Nothing more is reported on the first grant | Service 2 reports 600 s |

The old gateway files both grants under group 1 with no part, so the rules get the same two commands. A refusal is early in the first history. A grant gives out [money twice](one-service-releases-a-joint-old-grant.md) in the second, which is worse, so they refuse.
Meanwhile usage outside the grant's pool may be paid in money while that grant holds the bundle, as beside any live grant.

The same holds with no upgrade. A grant to a whole rating group does not say which services share it, so no reports on single services show that it is over.
For a grant to a list of services, a gateway could pass on the list, and the rules could end the grant once each service has reported. That was not built: lists have no bound, and an entry has no room to grow.

**Test.** `TestAReportOfNothingLeavesTheBundleToItsService` failed without the fix. `TestAReportOfNothingReleasesTheEarlierGatewaysGrant` and `TestAGrantThatIsGivenBackApartHoldsNothing` are expected to fail.

**Attack.** An independent tester attacked the present rules as a whole, on real processes, and found four new bugs: see [Pools of cover](../pools-of-cover.md#attack).

**Since release 1.3.0** overlapping grants are refused, so nothing here is open. `names_test.go` has the tests. See [One quota for each name](../one-quota-for-each-name.md).

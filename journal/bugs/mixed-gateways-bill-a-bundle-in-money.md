# Gateways of two releases billed a bundle in money

**How it showed.** During the upgrade from release 1.1.0, a grant of 12000 s from a bundle cost 22.00, in two ways. In one, the new gateway granted it to a service with no Rating-Group, and the old one got the report.
In the other, the report was overtaken under the old rules, and arrived under the new. An independent tester of the fixes to Lanterna's rules found it.

**Cause.** The two gateways file such a service differently, and only the new one's reports looked in the other's place. And the conversion gives each reservation its session's latest number, so none seems early enough for a missing request.

**Fix.** At first a report from the old gateway looked for the new gateway's grant to the service of that number, which missed a grant to several. Now the session's groups are one pool while that can matter.
And an overtaken report may borrow from a later grant. That grant keeps a margin, in case it really was later, so no money is granted twice. See [Pools of cover](../pools-of-cover.md), also for the cost.

**What stays open.** The old gateway hides two things from the rules, as it did under release 1.1.0. Both end 300 s after its last grant.

- It files all services of a rating group alike. A report on a second service is the same command as one on the first, which must end the first's grant. So the second's report ends it too, and its money may be granted twice.
  Never ending that gateway's grants would avoid it, but then every plain session through it would hold the rest of each grant for 300 s.
- It files services 1 and 2 with no Rating-Group under 1, and service 2 alone under 2. That report is the same command as a late one on rating group 2, which must not take group 1's cover.
  Lending and refilling might serve both, but would hold the joint grant's whole amount until it expires. We did not build it.

**Test.** `TestABundleCoversAServiceWhicheverGatewaysItGoesThrough` sends four requests by all 16 routes, and failed without the first fix. `TestAGrantOfRelease110CoversAReportThatWasOvertaken` and `TestShortHistoriesKeepTheirCover` failed without the second.
`TestTheEarlierGatewayKeepsTwoServicesOfAGroupApart` and `TestTheEarlierGatewaysJointGrantCoversItsSecondService` are expected to fail.

**Attack,** on the first fix. Another independent tester ran random sessions through real gateways of both releases. 769 were right, and 6 of 2,293 failed when requests overtook each other. That was before [the last change](stale-grant-bills-a-bundle-in-money.md).

**Attack.** An independent tester attacked the present rules as a whole, on real processes, and found four new bugs: see [Pools of cover](../pools-of-cover.md#attack).

**Since release 1.3.0** the gateway of release 1.1.0 is granted nothing, and its modules are not supported. What was open went with that, as did its tests. See [One quota for each name](../one-quota-for-each-name.md).

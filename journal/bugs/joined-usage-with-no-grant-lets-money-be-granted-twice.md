# Joined usage with no grant lets money be granted twice

**How it showed.** An independent tester of [the pools of cover](../pools-of-cover.md) gave a rating group 300 s through the gateway of release 1.1.0. Another service or group then reported 200 s with no grant. After a top-up, 1,001 s were granted where 801 were free.

**Cause.** In a joined session, an entry of group 0 or from the earlier gateway may borrow from every group. With no grant of its own it leaves no doubt, so the loan is forgiven.

**Fix.** Rule 8 of `tariff/cover.go`: what [the near grants](joined-session-bills-on-another-groups-terms.md) do not cover is taken for an overshoot, so the lenders keep margins.

**What would not do.** Refusing such an entry all cover outside its `former` group. The earlier gateway files a grant to several services under the first, so the second's report looks just like one with no grant.

**Cost.** That second service's report now leaves a margin, until the grant expires. Usage with no grant still gets the lender's terms, as [any overshoot that looks like sharing](../pools-of-cover.md#overshoots) does.

**Test.** `TestAServiceWithNoGrantLeavesARatingGroupCovered` and `TestARatingGroupWithNoGrantLeavesAnotherCoveredAtTheEarlierGateway` failed without the fix. So did the search of short histories, which now has usage with no grant.

**Attack.** Another independent tester reran the finder's two cases on real processes. After the top-up no more was granted than was free, and nothing went unpaid. But a service that overshoots in a joined session [takes another's terms](a-late-overshoot-takes-the-next-grants-terms.md).

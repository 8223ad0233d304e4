# An overshoot lets a top-up be granted twice

**How it showed.** An independent tester of [the pools of cover](../pools-of-cover.md) let a service overshoot on an empty account. After a top-up, 1,000 s were granted where 950 were free, and its neighbour's usage went unpaid. In an upgrade, a rating group with no grant did the same to another.

**Cause.** The overshoot took the neighbour's money. The refill found none free, and nothing remembered the shortfall.

**Fix.** An entry borrows only if it can have meant another grant, and lenders keep a margin if it may have overshot. See [Overshoots](../pools-of-cover.md#overshoots), also for the cost and for what stays open.

**Test.** `TestAnOvershootLetsNoTopUpBeGrantedTwice` and `TestARatingGroupTakesNoOthersCoverInAnUpgrade` failed without the fix.

**Attack.** Another independent tester showed two bugs on real processes. In a session that had used the earlier gateway, [usage with no grant still let money be granted twice](joined-usage-with-no-grant-lets-money-be-granted-twice.md). And after a lost request, [margins held the price of usage that was already paid for](margins-hold-paid-usage-after-the-termination.md). The finder's cases granted nothing twice, but one got 549 s where 650 were free.

# An overshoot is billed on a neighbour's terms

**How it showed.** An independent tester of [the pools of cover](../pools-of-cover.md) let a service overshoot five grants in the zone `world`, beside one that had been granted in Europe. 450 s cost 3,875,000 and not 5,400,000.

**Cause.** The overshoot borrowed the neighbour's terms, and the account then refilled the neighbour on the same terms.

**Fix.** Nothing is refilled, and one service does not borrow from another single service. See [Overshoots](../pools-of-cover.md#overshoots), also for the cost and for what stays open.

**Test.** `TestAnOvershootCostsThePriceOfTheMoment` and `TestANeighboursTermsAreUsedOnlyOnce` failed without the fix.

**Attack.** Another independent tester showed on real processes that after one lost request, [an overshoot took its neighbour's terms again](after-a-lost-request-an-overshoot-takes-its-neighbours-terms.md). A session that had used the earlier gateway was also billed on another rating group's terms. The finder's case passed.

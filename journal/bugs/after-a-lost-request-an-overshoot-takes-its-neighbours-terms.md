# After a lost request, an overshoot takes its neighbour's terms

**How it showed.** An independent tester of [the pools of cover](../pools-of-cover.md) left out one request of a session. A single service that then overshot in the zone `world` paid 3,875,000 for 450 s, and not 5,400,000.

**Cause.** A report on a grant's own name counts as a loan. While a request is missing, the ended grant stays. Its loan is not forgiven, since the pool's total includes other single services. So rule 6 lets the service borrow from them.

**Fix.** An entry that may not borrow can have meant no other grant, so what it draws is no loan.

**Test.** `TestAnOvershootAfterALostRequestCostsThePriceOfTheMoment` failed without the fix. So did the search of short histories, which now loses requests.

**Attack.** Another independent tester reran the finder's cases on real processes, and they passed. But beside a grant to a list or a whole group, a single service [still takes another's terms](a-single-service-takes-another-singles-terms.md), with no request lost. And a late overshoot [takes the terms of its own next grant](a-late-overshoot-takes-the-next-grants-terms.md).

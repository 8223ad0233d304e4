# An exchange bills a bundled grant at the world's price

**How it showed.** An independent tester of [the pools of cover](../pools-of-cover.md) had service 2 granted a bundle's last 300 s in Europe. Service 1 of the same rating group was granted 300 s in the zone `world`, and reported them in Europe. Service 2 then reported from `world`.
On real processes the two paid 3,600,000, where their grants' terms come to 550,000. It takes three changes of zone within a grant's life, but no fault, upgrade or overshoot.
The pools caused this: the rules of commit d98291b charged 550,000.

**Cause.** `exchange` in `tariff/cover.go` gives service 1 the bundled units. It leaves its bought ones in their place at its grant's rate, and not at the lower price that it would have paid.

**Fix.** Those units are left at the lower of the grant's rate and the price of the moment. The rest of the money is released.

**Test.** `TestAnExchangeOfBundledUnitsRaisesNoBill` failed without the fix.

**Cost.** None.

**Attack.** An independent tester saw the test's two services pay 450,000 on real processes, and 3,600,000 without the fix. Of 12,000 short histories of single services that roam with a bundle, none cost more than its grants' terms only with the fix.

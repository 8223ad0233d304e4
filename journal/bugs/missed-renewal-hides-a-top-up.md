# A missed renewal hid a top-up, so credit expired early

**Found by** an independent test of the fixes in the test kit, by a model.

**How it showed.** A renewal was due on day 1, while a forced rollback had brought back release 1.3.0's v5, which runs no timer. The subscriber topped up on day 20. This release's v5 followed, and on day 370 her credit was gone.

**Cause.** The late `renew` noted activity with its due time and the account's present turnover. So it set `dormant` a year after day 1, and erased the sign that the account had been used since. It also undid the two years that a late `dormant` had just granted.

**Fix.** If the setting of `dormant` is in doubt, a renewal gives the same two years as `dormant` does. It never makes that timer earlier.
An account that has no such timer yet has its turnover noted with its plan. A first try went by the time of its last top-up, and so missed a `charge`.

**Test.** `TestAMissedRenewalHidesNoUse` and `TestAMissedRenewalHidesNoUseOfAnAccountThatV6NeverSawUsed`.

**Cost.** The first renewal after the upgrade from release 1.3.0's v6 or v7 sets `dormant` two years ahead. Any call on the account sets it back to one.
Under v5, a payment from an account with no `dormant` reads one more row.

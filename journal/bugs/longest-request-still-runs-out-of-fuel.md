# The longest request still runs out of fuel

**How it showed.** An independent tester of [the pools of cover](../pools-of-cover.md) sent 204 entries on a full pooled account with no money, for a session that held 48 reservations of release 1.1.0. The request got 5012, so its usage was not recorded.

**Cause.** [The earlier search](longest-request-runs-out-of-fuel.md) tried only sessions of 64, which leave no room to grant.

**Fix.** The loops that draw make no calls, and granting visits the bundles once for each service. That request now takes under 720,000. From six costly starts, with rollover and with conversions, the tester's search reached 922,000 in 22,000 tries. That is a search, and not a bound.

**What failed.** With only the borrowers' loop changed, the search ran out again, on an account with rollover.

**Cost.** The steps of a draw are written out in three places.

**Test.** `TestTheLongestRequestOfAnEmptyAccountFitsInItsFuel` failed without the fix.

**Attack.** Another independent tester reran the finder's request on real processes, and it got 2001. Five further searches, of about 11,000 tries in all, did not run out of fuel.

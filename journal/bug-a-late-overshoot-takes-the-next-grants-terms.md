# A late overshoot takes the next grant's terms

**How it showed.** An independent tester of [the pools of cover](pools-of-cover.md) had a plain rating group granted 100 s in Europe. Its report of 150 s came after the next request, which was granted 100 s more. Those were reported from the zone `world`.
On real processes the session cost 966,667, and not 458,334. So did one in which the gateway of release 1.1.0 granted two services with no Rating-Group, and one of them overshot through the new gateway.
The pools caused both: the rules of commit d98291b charged 458,334.

**Cause.** In `tariff/cover.go`, `match` counts a later grant of the entry's own name among those that it may borrow from. In the second case, `borrow` goes on from the near grants to the whole joined pool.
Either lender keeps a margin, but that buys nothing, so it pays the price of the moment for what it lent.

**Still open** (`TestALateOvershootLeavesTheNextGrantItsTerms`, `TestAnOvershootInAnUpgradeLeavesAnotherServiceItsTerms`). No fix has been tried.

**Left to try.** Keep an entry from borrowing from later grants of its own name. The second case may look just like [a grant to both services](bug-joined-usage-with-no-grant-lets-money-be-granted-twice.md), which the earlier gateway files under the first.

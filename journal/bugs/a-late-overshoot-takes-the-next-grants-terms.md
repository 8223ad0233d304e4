# A late overshoot takes the next grant's terms

**How it showed.** An independent tester of [the pools of cover](../pools-of-cover.md) had a plain rating group granted 100 s in Europe. Its report of 150 s came after the next request, which was granted 100 s more. Those were reported from the zone `world`.
On real processes the session cost 966,667, and not 458,334. So did one in which the gateway of release 1.1.0 granted two services with no Rating-Group, and one of them overshot through the new gateway.
The pools caused both: the rules of commit d98291b charged 458,334.

**Cause.** In `tariff/cover.go`, `match` counts a later grant of the entry's own name among those that it may borrow from. In the second case, `borrow` goes on from the near grants to the whole joined pool.
Either lender keeps a margin, but that buys nothing, so it pays the price of the moment for what it lent.

**Fix.** Later grants of its own name give an entry no right to borrow, if it has a grant of its own. Without one it still may, since a grant of release 1.1.0 is converted with its session's latest number, and so can look later than it is.
An entry that may borrow for another reason still reaches its later grants, like [any overshoot beside a list](../pools-of-cover.md#overshoots).

**Test.** `TestALateOvershootLeavesTheNextGrantItsTerms` failed without the fix.

**Cost.** A little fuel.

**Still open** in the second case (`TestAnOvershootInAnUpgradeLeavesAnotherServiceItsTerms`), which no rule can mend. The earlier gateway files a grant to services 7 and 8 under 7, just like a grant to service 7 alone.
If it was to both, service 8 kept within its grants, and service 7 overshot by 50 s in the zone `world`. The rules then get the very same commands, and the bill that is wrong in the test is right.

**Attack.** An independent tester saw the first case cost 375,000 on real processes, and 900,000 without the fix. On an empty account, a later top-up was granted only once. Of 156,000 short histories that ran under both rules, none lacked cover only with the fix.

**Since release 1.3.0** the gateway of release 1.1.0 is granted nothing, and its modules are not supported. What was open went with that, as did its tests. See [One quota for each name](../one-quota-for-each-name.md).

# A single service takes another single service's terms

**How it showed.** An independent tester of [the pools of cover](../pools-of-cover.md) had service 3 granted 600 s in Europe, and left it idle. In the zone `world`, service 1 of the same rating group then used five grants of 60 s to the whole group, or to a list.
On real processes those 300 s cost 1,101,989, and not 3,600,000. No fault, upgrade or overshoot is needed. The rules of commit d98291b had it too, and charged 550,000.

**Cause.** In `tariff/cover.go`, `match` leaves other single services out when it decides whether an entry may borrow. But `borrow` then takes the oldest of the whole pool, although two single services share nothing.

**Fix.** Rule 9: a single service that can have meant just one grant beside its own borrows from that first. The usage was that grant's, so no other grant loses cover by it.

**Test.** `TestAServiceOnItsGroupsGrantTakesNoOtherServicesTerms` failed without the fix. In 30,000 short histories of each kind, the same seeds fail as before.

**What failed.** Letting a single service always borrow from other single services last. A list's report may have used such a grant and taken the service's cover, which then lies in that grant. If the service takes a newer one instead, the older expires, and money is granted twice.
The search met that at seed 21634 of "services of a group", and `TestAServiceFindsItsCoverInAnotherServicesGrant` fails with it.

**Still open** beside two shared grants, or once the service's own grant has lent (`TestAServiceInTwoSharedGrantsTakesNoOtherServicesTerms`). A loan does not record whether a list took it, so the rules cannot tell there whether cover has moved.

**Cost.** A little fuel.

**Attack.** An independent tester saw the test's 300 s cost 3,600,000 on real processes, and 1,020,087 without the fix. Of 156,000 short histories that ran under both rules, none lacked cover only with the fix. The open cases were not tried on real processes.

**Since release 1.3.0** overlapping grants are refused, so nothing here is open. `names_test.go` has the tests. See [One quota for each name](../one-quota-for-each-name.md).

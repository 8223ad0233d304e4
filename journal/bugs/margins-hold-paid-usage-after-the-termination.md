# Margins hold paid usage after the termination

**How it showed.** An independent tester of [the pools of cover](../pools-of-cover.md) lost one request, and overshot a grant by a second. After the termination, margins held the price of 1,200 s that had been paid for, and the account got 4012. With no fault, a service that used its own grant and its group's, and reported from the zone `world`, left a margin of 6.5 times what the group's grant had held.

**Cause.** A margin is for all that a reservation has lent, which includes reports under its own name. And the use of a shared grant beside one's own looks like an overshoot.

**Fix.** Among single services, [a report is no loan](after-a-lost-request-an-overshoot-takes-its-neighbours-terms.md), and there are no margins.

**Test.** `TestNoMarginIsKeptForUsageThatWasPaidFor` failed without the fix.

**Still open,** beside a grant to a list or to a whole group. There a report under a grant's own name may have meant another, so it must count as a loan (`TestNoMarginIsKeptForWhatListsHavePaidFor`).
We tried raising doubt only when an entry borrows something. That test then passed, but money was granted twice: the missing request may only be late, and hold 600 s that kept to a grant.
The rules get the same commands until it comes, and only the margin pays for it (`TestAMarginPaysForAReportThatTheTerminationOvertook`). So no rule mends the first case. Nor can one tell the second case from an overshoot, where a smaller margin would let money be granted twice (`TestAServiceThatAlsoUsesItsGroupsGrantLeavesNoMargin`).

**Attack.** Another independent tester reran the finder's case of single services on real processes, and it passed. Both open cases showed there too, and the rules of commit d98291b had neither. That tester also found [a margin where every service keeps to one grant](a-service-within-its-grant-leaves-a-margin.md).

**Since release 1.3.0** overlapping grants are refused, so nothing here is open. `names_test.go` has the tests. See [One quota for each name](../one-quota-for-each-name.md).

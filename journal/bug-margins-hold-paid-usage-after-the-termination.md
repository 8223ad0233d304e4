# Margins hold paid usage after the termination

**How it showed.** An independent tester of [the pools of cover](pools-of-cover.md) lost one request, and overshot a grant by a second. After the termination, margins held the price of 1,200 s that had been paid for, and the account got 4012. With no fault, a service that used its own grant and its group's, and reported from the zone `world`, left a margin of 6.5 times what the group's grant had held.

**Cause.** A margin is for all that a reservation has lent, which includes reports under its own name. And the use of a shared grant beside one's own looks like an overshoot.

**Fix.** Among single services, [a report is no loan](bug-after-a-lost-request-an-overshoot-takes-its-neighbours-terms.md), and there are no margins.

**Test.** `TestNoMarginIsKeptForUsageThatWasPaidFor` failed without the fix.

**Still open,** beside a grant to a list or to a whole group. There a report under a grant's own name may have meant another, so it must count as a loan (`TestNoMarginIsKeptForWhatListsHavePaidFor`).
A smaller margin needs each pool to remember how many of its units are in doubt, which we have not tried. No rule can tell the second case from an overshoot, where a smaller margin would let money be granted twice (`TestAServiceThatAlsoUsesItsGroupsGrantLeavesNoMargin`).

**Attack.** Another independent tester reran the finder's case of single services on real processes, and it passed. Both open cases showed there too, and the rules of commit d98291b had neither. That tester also found [a margin where every service keeps to one grant](bug-a-service-within-its-grant-leaves-a-margin.md).

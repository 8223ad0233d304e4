# The longest request runs out of fuel after an upgrade

**How it showed.** An independent tester of [the pools of cover](../pools-of-cover.md) searched for costly requests. One of 204 entries, on a full account whose session held 64 reservations of release 1.1.0, got 5012, so its usage was never charged.

**Cause.** Every entry searched the names and borrowed, and then each lender was refilled. Removing the refill was not enough: the search soon ran out of fuel again.

**Fix.** Names are found in tables by their bytes, in a loop with no calls, and not by binary search. Holding money no longer divides by a constant, and paying makes no call. From three costly starts, the same search now reaches 945,000. That is a search, and not a bound.

**Cost.** The tables take 24 KiB of the arena and 1,536 fuel in each request of a session that holds a reservation.

**Test.** The joined requests of `TestTheFullestAccountFitsTheLimits` failed without the fix.

**Attack.** Another independent tester saw the finder's two requests pass on real processes, but a new search found one that still ran out of fuel after the upgrade from release 1.1.0.

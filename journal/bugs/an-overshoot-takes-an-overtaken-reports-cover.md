# An overshoot takes an overtaken report's cover

**How it showed.** [The search of short histories](../pools-of-cover.md) found it, about once in 15,000 histories with overshoots. A late report that kept to its grant went unpaid.

**Cause.** An ended grant stays for a missing request. A later overshoot under the same name draws on it and leaves no margin, so a top-up is granted twice.

**Fix.** A session's newest request does not draw on its own grants that had already ended. Had the requests come in order, those would have gone.

**Test.** `TestAnOvershootLeavesAnOvertakenReportItsCover` failed without the fix.

## If the overshoot is overtaken too

**How it showed.** The search found it once it had plain rating groups that overshoot and lose requests, at seed 28993. The overshoot was not the newest request, so it still drew on the older grant.

**Fix.** Such a request passes over an ended grant if the same name has another with a higher number, up to its own. The request for that one had ended it.

**Test.** `TestALateOvershootLeavesAnOvertakenReportItsCover` failed without the fix, and that seed passes.

**Cost.** Some fuel in an overtaken request, for each ended grant of its session.

**What it left.** A reservation did not record which request ended it. That is [mended below](#if-the-request-that-ended-it-was-granted-nothing).

**Attack.** An independent tester saw both tests' cases pass on real processes, and showed two faults of the second fix's rules there.
If request 2 is granted before request 1, it has not ended request 1's grant, but an overtaken report passes over that grant all the same. So 100 s that were granted at home, and reported from the zone `world`, cost 1,095,000 and not 150,000 as before.
And an overtaken request of 204 entries, on a full pooled account whose session holds about 64 reservations, ran out of fuel under every version. With the limit lifted, a search reached 1,057,000 fuel, and 1,009,000 before the last five fixes to the pools. With 32 reservations it reached 919,000, and with 160 entries 915,000.

## If two requests cross

**How it showed.** An independent tester found that the last fix caused a bug. Request 2 is granted 10 s, and then request 1 is granted 100 s, at home. The termination overtakes request 3, which reports 100 s from the world. They cost 1,095,000 and not 150,000.

**Cause.** The rules took it that request 2 had ended the grant to request 1, which did not yet exist.

**Fix.** The grant with the higher number must also be the newer.

**Test.** `TestACrossedGrantKeepsItsTermsForALateReport` failed without the fix.

**Attack.** Another independent tester saw the test's case pass on real processes, and showed its mirror image there, under v2. Request 2 is granted 100 s at home, and then request 1 is granted 100 s in the zone `world`. The network keeps to the first of those grants, and request 3 reports 100 s from the world.
They cost 1,200,000 and not 133,334, since a report draws on the newest grant first. If request 3 comes in order, that was so before this fix. If it is overtaken, this fix caused it. The rules cannot tell which of two crossed grants was used. Drawing on the cheaper first [failed](gy-late-grant-prices-the-current-one.md).

## If the request that ended it was granted nothing

**How it showed.** An overtaken report of usage with no grant at all still drew on an ended grant whose own report was later still. On real processes 1,000 s were granted where 950 were free, and 50 s of a grant went unpaid.

**Cause.** The two fixes above inferred who had ended a grant from a later grant of its name, and here there is none.

**Fix.** A reservation records the lowest number of a request that ended it, and every higher number passes over it. The search for later grants has gone.

**Test.** `TestLateUsageWithNoGrantLeavesAnOvertakenReportItsCover` failed without the fix, and a real replica now grants 950 s. In 20,000 short histories of each kind, the same four fail as before, all by [the open bug of joined sessions](joined-session-bills-on-another-groups-terms.md).

**Cost.** A reservation has one more field. The search for the costliest request fell from 875,000 fuel to 865,000.

**Attack.** An independent tester found no fault. Through the gateway, a real replica granted just the 750 s that were free, and 800 s under the earlier rules. The [run of crossing requests](kilobyte-in-pieces.md) also passed, and `ended_by` outlasted the rewrites of a full account.

# An overshoot takes an overtaken report's cover

**How it showed.** [The search of short histories](pools-of-cover.md) found it, about once in 15,000 histories with overshoots. A late report that kept to its grant went unpaid.

**Cause.** An ended grant stays for a missing request. A later overshoot under the same name draws on it and leaves no margin, so a top-up is granted twice.

**Fix.** A session's newest request does not draw on its own grants that had already ended. Had the requests come in order, those would have gone.

**Test.** `TestAnOvershootLeavesAnOvertakenReportItsCover` failed without the fix.

## If the overshoot is overtaken too

**How it showed.** The search found it once it had plain rating groups that overshoot and lose requests, at seed 28993. The overshoot was not the newest request, so it still drew on the older grant.

**Fix.** Such a request passes over an ended grant if the same name has another with a higher number, up to its own. The request for that one had ended it.

**Test.** `TestALateOvershootLeavesAnOvertakenReportItsCover` failed without the fix, and that seed passes.

**Cost.** Some fuel in an overtaken request, for each ended grant of its session.

**What it leaves.** A reservation does not record which request ended it. So if that request was granted nothing, an overtaken report of usage with no grant at all still draws on it.

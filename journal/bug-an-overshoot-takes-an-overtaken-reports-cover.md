# An overshoot takes an overtaken report's cover

**How it showed.** [The search of short histories](pools-of-cover.md) found it, about once in 15,000 histories with overshoots. A late report that kept to its grant went unpaid.

**Cause.** An ended grant stays for a missing request. A later overshoot under the same name draws on it and leaves no margin, so a top-up is granted twice.

**Fix.** A session's newest request does not draw on its own grants that had already ended. Had the requests come in order, those would have gone.

**Test.** `TestAnOvershootLeavesAnOvertakenReportItsCover` failed without the fix.

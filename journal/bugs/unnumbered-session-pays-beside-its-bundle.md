# A session that set no numbers was cut off, or paid money, beside its own bundle

**Found by** an independent test (a model).

**How it showed.** After using 10 MB of a grant of the last 100, the session was refused the other 90.

**Cause.** The gateway numbers such updates by milliseconds. The rules took the gaps for requests on their way, and kept the ended grant for those.

**Fix.** The rules await nothing for a request whose last entry says that its number is from a clock, or that has skipped 64 numbers. The gateway of 1.5.0 already sent that entry with each such report.

**Test.** `TestTheBillIsWhatTheNetworkReallyUsed`, with the strides 0 and 100.

**Cost.** Such a report that is overtaken finds no cover. A peer that skips a few numbers each time still has its ended grant held until its next request, since that looks just like a delayed request.

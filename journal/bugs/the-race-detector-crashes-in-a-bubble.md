# The race detector crashed in a test of the client

**Found by** CI: a segmentation fault inside the detector, under `runtime.(*timer).unlockAndRun`.

**Cause.** In Go 1.26, a timer of a `synctest` bubble that is due at once runs on the goroutine that set it, with one context of the detector for the whole bubble. Two at the same moment corrupt that context.
Each connection of `bufconn` makes four such timers, and the test of overload dials forty clients together.

**Fix.** That test's dials take turns. They take no simulated time, so its load and its assertions are unchanged. Other timers can still meet, so the crash is rarer, and not impossible, until Go mends it.

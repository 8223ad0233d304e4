# `unsafe_fallback` trusted a version that had failed its probation and stayed

**Found by** an independent test of the probation's fixes, by a model. One of those fixes caused it, and it was never released.

**How it showed.** Version 2 failed on failures that the shadow could not judge, and stayed. Version 3, which needs a timer, was accepted. Two failed probations then brought back version 1, which lacks that timer.

**Cause.** Such a version now returns on probation. The client looked behind only those whose probation was running or cut short.

**Fix.** It looks behind a failed one too, and says to correct it or accept it.

**Test.** `fallback-behind-a-failed-version.txtar`, which fails without the fix.

**Cost.** None.

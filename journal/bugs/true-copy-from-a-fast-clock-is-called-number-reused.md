# A copy from a fast clock was declined as another request

Found by an independent test of the fixes, by a model.

**How it showed.** A copy of an update dated ten minutes ahead got `number_reused`.

**Cause.** The rules compared the network's date with the cluster's time.

**Fix.** An account notes how far ahead its sessions have been dated, and allows for that `lead`. The same author changed the model, so that is no independent check.

**Test.** `TestACopyFromAFastClockReusesNoNumber`.

**Cost.** A few comparisons in each request. The lead shares a stored word with the caller's mark.

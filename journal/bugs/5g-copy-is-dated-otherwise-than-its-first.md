# Copies of a 5G request had different dates, so one was charged again or refused

**Found by** an independent test (a model).

**How it showed.** A marked copy of a message was charged again if its time of submission was six minutes ahead. A timely copy of an update got 400 if its container was nearly two minutes old, and so did a first that its marked copy had overtaken. A steady time in any container but the last was missed.

**Cause.** The steady time counted only within two minutes of the request's own, which differs between copies. And an unmarked update never looked for the undated form in which its marked copy runs.

**Fix.** The latest steady time is always the date. An update that has none also looks for that form, in one more call.

**Test.** `TestTheBillIsWhatTheNetworkReallyUsed`, `TestAFirstThatItsMarkedCopyHasOvertakenEndsAsThatDid` and `TestAnyContainerMayHaveTheSteadyTime`.

**Cost.** A steady time from a slow clock may get `too_late` on a busy account. One that is over a day ahead is refused.

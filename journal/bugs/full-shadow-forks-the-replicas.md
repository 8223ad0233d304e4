# Timers that deleted records forked the replicas, if a probation's shadow was full

**Found by** an independent test of the probation, by a model, on three real voters. No release had it.

**How it showed.** After 34 MB of writes in a probation, 40,000 baskets expired. With no fault at all, two voters logged a fork at the next digest. No client saw a wrong result.

**Cause.** To run the timers of a key that it lacks, [the shadow](../a-shadow-for-probation.md) reads the state. It did so through whichever overlay its worker had last used, which in a shared block may hold that very wake's draft.
So what it stored depended on how the block had been shared among the cores.

**Fix.** It reads through the accepted writes, as it does for a call.

**Test.** `TestAFullShadowIsTheSameOnAnyNumberOfWorkers`.

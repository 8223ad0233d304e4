# A learner that had begun an override in vain waited for ever for a removed voter

**How it showed.** A learner drew an era, and went down. The voters served without it, and removed one of their number. The learner returned, and never caught up. Nothing was lost, and the cluster served.

**Who found it.** An independent tester of [the fix that caused it](given-up-era-stops-the-cluster-after-a-power-cut.md), by reading. We then showed it in the simulator.

**Cause.** A founder gives up its era only once it hears every voter in its own log. A voter can make the others take the era instead, and a learner cannot.

**Fix.** A learner leaves out a voter that its book takes for removed, which needs the word of a majority or an operator's order. The wait only spares the cluster a later stop, and counts in no quorum, so no rule of trust changes.

**Test.** `learner-founds-in-vain-and-misses-a-removal.txt`, which failed without the fix. The planted bug is `learner-waits-for-a-removed-voter`.

**Cost.** None.

**Attack.** An independent tester only read the fix, and found nothing.

# After a large batch, a rehearsal may have only a few hundred calls

**Open.**

**How it showed.** On a saturated machine, `rehearsal-failures.txtar` saw rules that fail one call in 1,000 pass without a warning, "on 299 calls". The cluster had run 180,000. An independent reviewer traced it.

**Cause,** as far as the log shows. A replica forgets its remembered calls after a batch that replaces over 128 KiB. A rehearsal then listens for 300 ms, which gives thousands of calls only if the cluster is fast.
The plan says how many it had, and the probation still follows.

**Left to try.** After such a batch, listen until there are thousands, up to some limit. That was not built.

**Test.** `TestALargeBatchLeavesARehearsalThousandsOfCalls` is expected to fail. It shows the forgetting, and not the wait.

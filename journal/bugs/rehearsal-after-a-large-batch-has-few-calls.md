# After a large batch, a rehearsal had only a few hundred calls

**How it showed.** On a saturated machine, `rehearsal-failures.txtar` saw rules that fail one call in 1,000 pass without a warning, "on 299 calls". The cluster had run 180,000. An independent reviewer traced it.

**Cause,** as far as the log shows. To save a copy, a replica forgot its remembered calls after a batch that replaced over 128 KiB. A rehearsal then listened for 300 ms, which gives thousands of calls only if the cluster is fast.

**Fix.** Such a batch is remembered like any other, and the oldest calls make room by bytes. Listening for longer would not have helped a cluster that has gone quiet.
Only a batch that alone replaces over 8 MiB, the size of that memory, still empties it, as docs/rehearsal.md says. A batch holds about 128 KiB of commands, so each must then replace kilobytes, and the memory would hold few such calls anyway.
The calls cannot be kept, but their loss need not count as a pass. So the memory notes why it is short, and the plan is blocked as `calls_forgotten` until 1,000 calls have come, or the memory is full again (`TestCallsThatABatchOfOver8MiBPushedOutAreNoPass`).

**Test.** `TestALargeBatchLeavesARehearsalThousandsOfCalls` fails without the fix. `TestLargeBatchesNeitherEmptyTheMemoryNorSwellIt` fails if large pages are not counted by their bytes.

**Cost.** The top rates now pay for the copy too, which was [1 to 2% of executing a small batch](../rehearsal.md). They were not measured again. Batches of megabytes can make the memory take some tens of MiB.

**Attack.** An independent tester ran 37 rehearsals on real processes, with records of up to 60 KB, pauses and kills, under rules that fail on any wrong past state. All passed, on 890 to 20,000 calls. Without the fix, five of six had none.
With 60 KB records a replica took 851 to 885 MiB, against 671 to 805, in one run each. No batch of over 8 MiB was tried.

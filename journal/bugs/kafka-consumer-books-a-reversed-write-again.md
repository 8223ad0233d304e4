# A consumer booked a reversed write again

**Found by** an independent test of the outlets, by a model.

**How it showed.** After a restore, a consumer reversed a top-up and set its highest `order` back. When it next went back in the topic, it took that record for a new one.

**Cause.** The lost record stays in the topic, and the manual had consumers forget it.

**Fix.** Each record after a reset has that reset's name in a header, and consumers remember where each earlier name ends. The history in `id` would not do: salvaged writes are sent again under the old one, and a cluster can return to a history that it left. A notice in each partition would have broken consumers that expect only writes.

**Test.** `TestTheStepsAfterASalvageLeaveAConsumerEqualToTheLedger`, whose consumer reads from the start each time.

**Cost.** About 20 bytes for each record after a reset, before compression.

# An overload of bytes stopped the cluster

**Found by** independent tests (a model), with 1,200 calls of 30 KB outstanding, on links of 100 Mbit/s and on disks of 8 MB a second. Another name's small call got no answer in 30 to 50 s, through about 50 elections.

**Cause.** Admission counted only execution. The log ran tens of MB ahead of the links or disks, so commits stalled, and each election had every parcel sent again. So did every 300 ms without one.

**Fix.** [Bulk has a window](../a-price-for-bytes.md) at each replica and at the leader, and names take turns. While no parcel reaches the log, only the oldest and the newest are sent again, with a doubling wait. Voters are patient while the leader reports congestion.

**Tests.** `TestAnOverloadOfBytesCostsOnlyItsSenderTime`, `TestNamesTakeTurnsWithTheirBulkAndSmallCallsPass` and `TestParcelsAreSentAgainOnlyOnceAProbeShowsTheirLoss`.

**Cost.** A sudden burst of large calls takes a few round trips to reach its full rate. A leader that falls silent during congestion is replaced after about 600 ms, and not 25.

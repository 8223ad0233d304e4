# Undo logs filled the memory while disks stalled

**Found by** an independent test (a model). With calls that each replace 400 KB, a stall of 25 s took a voter from 1,500 to 4,661 MiB, on a machine of 4,096.

**Cause.** Batches run before they are saved, and keep what they replaced until they are released. The leader's window was off whenever under a majority could set the pace, it was forgotten in each term, and it counted no bytes.

**Fix.** The window always holds, and the leader [orders no more calls](../a-price-for-bytes.md) once unsettled batches have replaced 128 MiB. The same stall now ends at 1,966 MiB.

**Tests.** `TestWhileDisksStallTheLeadersOrderOnlyWhatTheVotersCanUndo` and `TestInheritedBatchesCountAgainstEachBoundAndOperatorsPassThemAll`.

**Cost.** Calls beyond the window now run after a stall, and not during it.

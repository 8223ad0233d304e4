# A roomy disk refused new records while an old snapshot was removed

**How it showed.** With 100 million accounts, a voter said for four seconds that it needed 82.0 GiB of 76.8, with 55.9 free. New records were refused, and the migration paused.

**Cause.** The next snapshot is reckoned as the last file, plus the state's growth since that was taken. The measurement saw a new file as soon as it was renamed. The loop learnt the state's size for it only after the old file had been cut away in steps, which takes seconds.
Meanwhile all growth between the two counted twice, and here most accounts had been opened between them. A snapshot that was copied beside a live state did the same. We traced this in the code and the simulator, since that run's log was not kept.

**Fix.** A measurement names the snapshot that it counts, and growth is reckoned from that one.
Growth also counted uncompressed, which alone could raise the alarm for 30 million accounts in 27 GiB, after they were opened quickly. The alarm now goes by the last snapshot's compression. Refusals must not, since new data may not compress. So at 80% by their sum, the replica writes a snapshot early and finds out.

**Tests.** `TestGrowthCountsOnceWhileTheOldSnapshotIsRemoved`, `TestWhatACopiedSnapshotHoldsIsNoGrowth`, `TestGrowthThatMayNotFitIsMeasuredBeforeItsTurn` and `TestThirtyMillionAccountsFitTheirDiskHoweverOldTheSnapshot`. Each fails without its part.

**Cost.** Voters with equal disks write that early snapshot at the same time. A state that grows by another twentieth of the room before it ends has new records refused until then.

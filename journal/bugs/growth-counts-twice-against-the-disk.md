# A roomy disk refused new records while an old snapshot was removed

**How it showed.** With 100 million accounts, a voter said for four seconds that it needed 82.0 GiB of 76.8, with 55.9 free. New records were refused, and the migration paused.

**Cause.** The next snapshot is reckoned as the last file, plus the state's growth since that was taken. The measurement saw a new file as soon as it was renamed. The loop learnt the state's size for it only after the old file had been cut away in steps, which takes seconds.
Meanwhile all growth between the two counted twice, and here most accounts had been opened between them. A snapshot that was copied beside a live state did the same. We traced this in the code and the simulator, since that run's log was not kept.

**Fix.** A measurement names the snapshot that it counts, and growth is reckoned from that one.
Growth also counted uncompressed, which alone could raise the alarm for 30 million accounts in 27 GiB, after they were opened quickly. The alarm now goes by the last snapshot. Refusals must not, since new data may not compress. So their sum raises the alarm at 88%, and the replica writes a snapshot early once half as much growth again would reach that.

**A wrong guess.** We first let the alarm expect growth to compress as the last snapshot did. On seven machines, a voter that still had only its empty first snapshot raised it all the same.
And 30 million rewritten accounts, with the receipts of a surge, truly need 79% of the 23 GiB that is our target. So the alarm moved from 75% to 80%. That leaves a state 14% to grow between the alarm and refusals, where it had 23%.

**Tests.** `TestGrowthCountsOnceWhileTheOldSnapshotIsRemoved`, `TestWhatACopiedSnapshotHoldsIsNoGrowth`, `TestGrowthThatMayNotFitIsMeasuredBeforeItsTurn` and `TestThirtyMillionAccountsFitTheirDiskHoweverOldTheSnapshot`. Each fails without its part.

**Cost.** Voters with equal disks write that early snapshot at the same time. A state that outgrows that margin before it ends has new records refused until then.

# The archiver found a damaged segment, and raised no alarm

**Found by** an independent test of the outlets, by a model.

**How it showed.** One byte of a recent segment was changed. The archiver read it as it thinned out its snapshots, and logged one warning. `status` showed nothing.

**Cause.** Thinning and pruning only logged the flaws that they met.

**Fix.** Both raise the lasting alarm, for a flaw or an I/O error, unless another archiver has pruned that part.

**Test.** `TestThinningLeavesTheSnapshotBeyondAFlaw`.

**Cost.** None.

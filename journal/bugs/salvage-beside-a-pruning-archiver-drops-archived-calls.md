# `salvage --archive` took an archiver's pruning for damage, and left out answered calls that the archive held

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** An archiver with `--keep 0` pruned while the salvage loaded its snapshot. The salvage succeeded with 500 of the archived 2,000, and warned of a missing segment.

**Cause.** The error for pruning was also a `*Flaw`, and a flaw means that the archive ends there. `restore` told the two apart, and `salvage` did not.

**Fix.** Pruning is no longer a flaw of any kind, so no reader can mistake it. The two readers beyond a flaw report it too, and `salvage` begins again.

**Test.** `TestNoReaderTakesPruningForAFlaw`.

**Cost.** One more listing of the snapshots, when a salvage meets a flaw.

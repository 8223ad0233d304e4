# The exporter stopped if the log that could confirm an archive had been trimmed

**Found by** the project's own tests.

**How it showed.** After a lossy override, the exporter sends the kept part of the old archive only if the cluster has the same results. Once every replica had trimmed its log past the parting, it refused.

**Cause.** Only the log tied the hash at the parting to a hash that a replica still had.

**Fix.** A replica notes its hash wherever the log passes into another era, and from level 5 snapshots carry the last 32. They travel with the state, so after a `resolve` they are the chosen voter's. They are in no digest, so no tool that replays a log needs to know of eras.

**Test.** `TestKeptResultsAreConfirmedThoughTheLogIsTrimmed` and `TestEveryReplicaKeepsTheHashAtWhichAnOverrideBegan`.

**Cost.** A comparison for each batch.

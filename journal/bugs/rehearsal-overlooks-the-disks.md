# A rehearsal took disks for endless unless they were nearly full

**Found by** an independent test of upgrades, by a model.

**How it showed.** With a snapshot of 686 MB on 3,000 MiB, `upgrade --yes` kept the old rows. The migration paused at 55%, and writes got `state_full`.

**Cause.** The plan knew the disks only by the ceiling, which the leader sets at the last moment.

**Fix.** The client asks every serving voter for its disk, and the plan goes by the least room.

**Test.** `TestARewriteMustFitADiskThatIsNotYetShort`.

**Cost.** One more round of requests. Growth counts as if it could not be compressed.

# The exporter sent a result that a `resolve` had replaced

**How it showed.** An independent tester attacked [an unreleased fix](bug-kafka-cannot-catch-up-after-a-lossy-override.md), with the fault build as a host that miscomputes. A lossy `vouch` forgot an archived answer, and `resolve --accept-loss` then chose that host's result for the same command.
`rulebook kafka --archive` sent the archive's result under the new history's name.

**Cause.** It asked only whether the history had kept the batch. A `resolve` keeps batches, and may change their results.

**Fix.** Before it sends anything, it replays the kept stretch, goes on through a serving replica's log, and compares its hash with that replica's. The hash covers all earlier results. If they differ, or no replica has that log, it refuses.
`--until` reads no replica, and sends the old history's results under the old name. The documents and the refusal now say that after such a `resolve` its index must lie before the dispute.

**What we rejected.** Trusting the seals within the kept batches, since a `resolve` may contradict an earlier seal. Refusing only after a `resolve`, since a history does not record which override began it.

**Test.** `lossy/kafka-after-a-resolve.txtar`, which fails without the fix, and `TestKeptResultsMustLeadToAReplicasHash`. The tester's case now ends in the refusal, with nothing sent. If `resolve` chooses the sound host, every write is delivered.

**Cost.** The kept stretch is replayed twice, and the log since the override once. A dispute that was resolved after the parting may also cause a refusal.

**Still open.** A replica keeps about 320 MiB of log. Once all have dropped the parting, nothing ties the archive's results to a hash of theirs, so the exporter stops, and the operator must use `--until` (`TestKeptResultsAreConfirmedOnceTheLogIsTrimmed`).

**Attack.** None yet.

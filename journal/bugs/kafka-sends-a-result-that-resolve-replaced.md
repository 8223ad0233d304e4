# The exporter sent a result that a `resolve` had replaced

**How it showed.** An independent tester attacked [an unreleased fix](kafka-cannot-catch-up-after-a-lossy-override.md), with the fault build as a host that miscomputes. A lossy `vouch` forgot an archived answer, and `resolve --accept-loss` then chose that host's result for the same command.
`rulebook kafka --archive` sent the archive's result under the new history's name.

**Cause.** It asked only whether the history had kept the batch. A `resolve` keeps batches, and may change their results.

**Fix.** Before it sends anything, it replays the kept stretch, goes on through a serving replica's log, and compares its hash with that replica's. The hash covers all earlier results. If they differ, or no replica has that log, it refuses.
`--until` reads no replica, and sends the old history's results under the old name. The documents and the refusal now say that after such a `resolve` its index must lie before the dispute.

**What we rejected.** Trusting the seals within the kept batches, since a `resolve` may contradict an earlier seal. Refusing only after a `resolve`, since a history does not record which override began it.

**Test.** `lossy/kafka-after-a-resolve.txtar`, which fails without the fix, and `TestKeptResultsMustLeadToAReplicasHash`. The tester's case now ends in the refusal, with nothing sent. If `resolve` chooses the sound host, every write is delivered.

**Cost.** The kept stretch is replayed twice, and the log since the override once. A dispute that was resolved after the parting may also cause a refusal.

**Limit** ([since fixed](kafka-stops-once-the-confirming-log-is-trimmed.md))**.** A replica keeps about 320 MiB of log. Once all have dropped the parting, nothing ties the archive's results to a hash of theirs, so the exporter stops, and the operator must use `--until` (`TestKeptResultsAreRefusedOnceTheLogIsTrimmed`).

**Attack.** An independent tester ran the exporter 12 times after three lossy overrides, with writes going on, an upgrade in the kept stretch, another in the replicas' log, and a voter down or frozen. Four runs asked for a stretch outside their archive. The other eight sent no wrong write, and no confirmation failed.
**A sibling path still gave the replaced result,** with the fault build as the host that miscomputes. If the archive ends with the disputed command and one more, the new history keeps all of it, and the archiver goes on. The old history's seal then counts as confirming the write.
`rulebook kafka` sent it under the new history's name, and only then stopped at the next seal. `feed --archive --history NEW --until` printed it, and succeeded.
By reading, the exporter also stops if one replica lacks the log while the one that has it is briefly away. It can then be run again.
The tester also steadied the script, whose checks of the results are unchanged: it now repeats a backup, a `vouch` or a `resolve` that met a replica which was held up. It then passed over 16 runs with no failure, most of them with its processes frozen at random for up to 3 or 5 seconds.

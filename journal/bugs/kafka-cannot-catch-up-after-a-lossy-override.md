# After an override that lost archived writes, the exporter could not fill in the kept ones

**How it showed.** An independent tester of [the exporter's fix](kafka-cannot-catch-up-across-an-override.md) vouched for old disks while the exporter was behind. No flags let it deliver the kept writes that only the archive still had.

**Cause.** The archiver stops at such an override, so its archive never leads into the new history, and nothing in it says where the two part.

**Fix.** The exporter asks a serving replica which of the archive's batches its history has kept, as an archiver does, and finds the last by bisection. It sends the archive's writes through there, and then goes on at the replicas.
That needs `--read archive`. Without it, the operator says where they part, with [`--until`](kafka-skips-its-backlog-after-a-restore.md).

**What we rejected.** Comparing the archive with the digest of a replica's snapshot. Ten seconds after the override, every snapshot lies beyond the parting.

**Test.** `lossy/kafka.txtar`, which fails without either way. `TestAnArchivePartsWhereTheHistoryDoes` tries every place.

**Cost.** Only where it used to stop: some dozens of requests, and loading the archive's snapshot twice.

**Attack.** An independent tester ran `--until` after such an override on real processes. It delivered everything if the archive had saved the kept writes before the override. Otherwise it was refused as of another cluster. A reset to the exporter's own index, with `--archive`, then delivered everything, but the error does not say so. Another tester read the fix, and found nothing. Both came before the exporter could ask a replica.

**Attack.** A third independent tester attacked the asking, on real processes under load: 14 lossy overrides in four clusters, in a row and as rivals, at levels 3 and 2 and with replicas of 1.1.0, while the old history's voter was down, halted or frozen.
In 66 runs of the exporter, against every archive so far, it sent no lost write and skipped no kept one. It refused the archive for a restored cluster and for another cluster. A `resolve` and then a lossy `vouch` gave the right writes, or stopped where the results differ.
**The other order broke it,** with the fault build as a host that miscomputes. A lossy `vouch` forgot an archived answer, and `resolve --accept-loss` then chose that host's result for the same command. The exporter sent the archive's result under the new history's name, since it asks only whether the batch is kept. [That is fixed](kafka-sends-a-result-that-resolve-replaced.md), and the exporter now needs a replica's log from the parting on.
The tester only read the code for a rival history that still serves, for twins, for gaps and for trimmed logs, and found nothing there.

# After an override that lost archived writes, the exporter could not fill in the kept ones

**How it showed.** An independent tester of [the exporter's fix](bug-kafka-cannot-catch-up-across-an-override.md) vouched for old disks while the exporter was behind. No flags let it deliver the kept writes that only the archive still had.

**Cause.** The archiver stops at such an override, so its archive never leads into the new history, and nothing in it says where the two part.

**Fix.** The operator says where they part, with [`--until`](bug-kafka-skips-its-backlog-after-a-restore.md).

**Test.** `lossy/kafka.txtar`, which fails without the fix.

**Cost.** None.

**Attack.** An independent tester ran `--until` after such an override on real processes. It delivered everything if the archive had saved the kept writes before the override. Otherwise it was refused as of another cluster. A reset to the exporter's own index, with `--archive`, then delivered everything, but the error does not say so. Another tester read the fix, and found nothing.

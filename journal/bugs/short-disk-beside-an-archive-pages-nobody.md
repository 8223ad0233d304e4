# New records were refused for want of disk, and nobody had been paged

**Found by** an independent test of the operator's tools, by a model, with the shipped alerts in a real Prometheus.

**How it showed.** A voter had 5,600 MiB, an archive, and records that compress. New records got `state_full` while the alert's two ratios stood at 76% and 41%.

**Cause.** The alert repeated two of the guard's sums. The guard has a third: the archive's log and overwrites together.

**Fix.** `rulebook_disk_short` gives the replica's own verdict, and the alert pages on that too.

**Test.** A case in `deploy/alerts_test.yml`. `TestNoDiskRefusesNewRecordsWithoutItsAlarm` checks, over random disks, that the verdict covers every refusal.

# An observer said that it was ready while a majority's disks hung

**Found by** an independent test of [the voters' fix](status-is-content-while-a-majority-of-disks-hang.md), by a model.

**How it showed.** No call was answered, but an observer's `/readyz` was 200 and its `rulebook_serving` was 1.

**Cause.** Only the margin said that the disks hang, and an observer has none.

**Fix.** A status names those voters in `stalled_by`. The names travel down the tree in each offer, and readiness, the metric and `rulebook status` go by them on every kind of replica.

**Test.** `hung-majority.txtar`, on real processes.

**Cost.** A parent of release 1.3.0 does not pass the names on.

# A rotation that could not reach the cluster gave a removed voter a new key

**Found by** reading `rotate`, by a model.

**How it showed.** With a `cluster.json` from before a removal, and the cluster out of reach, `rotate` only warned. The removed voter's new key outlasted the rotation, and the limit on removals began afresh.

**Cause.** Asking the cluster was optional at every step.

**Fix.** `switch`, the first step whose keys outlast the rotation, refuses unless a replica that serves has given its list. `--force` says that the file is current.

**Test.** `rotate-with-a-stale-list.txtar`.

**Cost.** An authority that is kept offline, or a cluster that is down, needs `--force` at that step.

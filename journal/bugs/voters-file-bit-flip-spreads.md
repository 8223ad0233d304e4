# One flipped bit in `data/voters.json` spread to every replica

**How it showed.** `"changes": 3` became 7 on one disk, and then on all. `voters remove` did nothing, and exited with 0.

**Who found it.** An independent review of release 1.1.0.

**Cause.** The file had no checksum, and the highest revision won everywhere.

**Fix.** The file has a checksum, and one that fails it is logged and ignored. A file from 1.1.0 has none, but [the book's four rules](removed-voters-key-returns.md) keep it from spreading, and the state replaces it once the replica has served for two seconds.

**Test.** `flipped-voters-file.txtar`, which fails on the commit before the fix. It now also requires the warning.

**Cost.** The file gains a field, which 1.1.0 ignores.

**Attack.** An independent reviewer read which fields the checksum covers, and found that a replica uses no other but the cluster's id. `cluster.json` has none, since operators edit it. The script was run again on busy cores, and no new case was run.

# `voters add` with one cluster's credentials and another's folder stopped that other cluster

**How it showed.** The newcomer got production's certificate and staging's list of voters. Two of production's three voters exited as removed.

**Who found it.** An independent review of release 1.1.0.

**Cause.** The command never compared the two clusters' ids, and replicas believed the newcomer's list.

**Fix.** Every change refuses a `--dir` of another cluster, and an addition refuses a dev cluster. With [the book's four rules](removed-voters-key-returns.md) alone the script already passed, but a learner was admitted to staging.

**Test.** `add-with-another-clusters-folder.txtar`, which fails on the commit before the fix. It now requires the refusal.

**Cost.** None.

**Attack.** An independent reviewer read where the command checks the folder, and what a handshake's list can still do, and found nothing. The tests were run again on busy cores, and no new case was run.

# Where the documents disagreed

A model read the documents of release 1.3.0 against each other, and against the product's goals. Where a user would rely on the stronger statement, we tried to make it true.

| Subject | What was done |
|---|---|
| The cluster stops only for a fork | An absent archiver no longer stops it. The waits after a power cut, with clocks in doubt, and at a schedule that no majority can run [remain](../docs/limits.md#the-cluster-can-stop), since going on could lose answers or charge old prices |
| A thousand machines, and the targets of speed | Still listed as unmet |
| Reads that may be taken back | No answer rests on a step that is not stored. The counts of rows and timers are still one replica's, as all of a status is |
| Results that depend on the processor at level 3 | That level is no longer served |
| One version for a command | The code of a repair that was rolled back no longer runs. Overdue steps still run under the version of their time, which is what their prices need |
| An archive is remembered until it is retired | True from level 5, unless its archiver's name is revoked |
| Only an override or a restore renames the history | A late founder no longer does. A fresh `bootstrap` begins another ledger |
| A dated request is charged once at any gateway | True under any name, but for [known issues](../README.md#known-issues) around the upgrade |
| Years of upgrades cost only their modules | Dropped old rows give their table's place back, and the modules that overdue timers hold are bounded |
| `rotate` gives a removed voter no key | It asks the cluster, and otherwise needs `--force` |
| An idle Go client does not ping for ever | True after a failover too |
| The log that is kept for an archive | At least 4 GiB, and more while there is room, in the code and on every page |

In the rest the behaviour is what a user would want, and the words were corrected:

| Subject | It does this |
|---|---|
| `upgrade --replaces N` | It waits for a version that is still to come |
| `upgrade --at` | The old version runs again after 30 s in which no majority can run the new |
| `archive --keep 0` | It keeps two snapshots, so that one may be damaged |
| A copy of a Diameter request | It gets the first answer, but no grant is valid beyond its reservation |
| Probation | It also fails for a jump in one method |
| Recovery from a power cut | It needs every voter that was not excused |
| A restore to any past state | It reaches as far back as `--keep` |

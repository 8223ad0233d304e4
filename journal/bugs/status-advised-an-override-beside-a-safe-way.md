# A status advised an override, or named removed voters, where a safe way existed

**Who found it.** Two independent tests (models), of the operator's tools and of a cluster at its limits.

**How it showed.** A leader that had stood still for three seconds logged that too many voters had restarted, and pointed to `vouch`. After changes of voters, empty disks said to start voters that had been removed long ago, or to run `bootstrap` although two voters held everything.

**Cause.** The advice took every silent voter for down, and went by the first `cluster.json`.

**Fix.** A replica names no override if it was just held up, if a voter in reach serves, or if others hear all that it does not. One that knows of later voters names those, and `status`, `salvage` and `vouch` follow that list. `bootstrap` is advised only while nothing shows that the cluster has served.

**Test.** `held-up-leader-advises-no-override.txt`, `empty-disks-name-the-present-voters.txt` and `bootstrap-beside-later-voters.txtar`.

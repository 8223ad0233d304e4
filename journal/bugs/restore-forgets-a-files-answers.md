# A restore forgot the answers of a file of calls

**Found by** an independent test of restores, by a model.

**How it showed.** A repeat in the restored cluster ran nothing twice, but could not give the answers.

**Cause.** A replay had no room for them, so it dropped those that the snapshot carried.

**Fix.** It has a replica's room. So an archive's snapshots carry them too.

**Test.** `restore-after-a-new-key.txtar`.

**Cost.** Up to 64 MiB in each replay, and in each archived snapshot.

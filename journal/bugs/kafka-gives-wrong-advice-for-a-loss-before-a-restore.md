# The exporter's advice did not mend a loss from before a restore

**Found by** an independent test of the exporter, by a model.

**How it showed.** It stopped with `gone` and asked for `--archive`, and then refused the old cluster's archive, which alone had those writes.

**Cause.** It goes back under the present history's name. The refusal is right, since nothing in an archive says that a cluster was restored from it.

**Fix.** It prints the two commands that send the stretch under the old name, and then go on.

**Test.** `TestALossFromBeforeARestoreNamesTheOldHistory`.

**Cost.** None.

# `rulebook quotas` showed a cut-off replica's figures as the cluster's

**Who found it.** An independent test of the operator's tools, by a model.

**How it showed.** With a site cut off, about 12 runs of 40 showed an empty quota that was full, and undid a change that had been acknowledged.

**Cause.** The command printed the first status that any replica gave, whether or not it served.

**Fix.** `Client.FreshStatus` orders a ping, and then reads the status of the replica that answered it. The command shows that, and `--fit` and the check of observers start from it too.

**Test.** `TestACutOffReplicasQuotasAreNotShown`.

**Cost.** One ping. Without a majority the command fails, and `status --json` still has each replica's own figures.

# A job's lines that had been split came again whole, and a consumer dropped them

**Found by** an independent test of the exporter, by a model.

**How it showed.** The brokers lost both topics when a consumer had read only a line's first part. A run with `--until` sent the line whole, which passed for a repeat, so 31 of 32 steps were never booked.

**Cause.** Such a run never asked for the cluster's note. And any exporter that got no answer took whole lines for the safe form, which neither is.

**Fix.** Every run asks. Without an answer the form stays undecided, and the exporter waits at the first line for which it matters.

**Test.** `TestAJobsLineWaitsUntilTheClusterSaysHowALostTopicHadIt`.

**Cost.** With the cluster down, such a run starts some seconds later. To begin a topic with a job's lines from an archive, some cluster must answer, if only one from `dev --restore`.

**Left open.** A topic of whole lines that the cluster could never note passes for new if it is lost, and an exporter that reaches a voter then splits them (`TestATopicThatWasNeverNotedKeepsItsFormWhenItIsLost`).
That takes an exporter which, after the raise, reads only observers or is of release 1.3.0. The whole fix is for the feed itself to say which lines are split, which changes its protocol, and we have not tried that.

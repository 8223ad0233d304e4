# A job's lines that had been split came again whole, and a consumer dropped them

**Found by** an independent test of the exporter, by a model.

**How it showed.** The brokers lost both topics when a consumer had read only a line's first part. A run with `--until` sent the line whole, which passed for a repeat, so 31 of 32 steps were never booked.

**Cause.** Such a run never asked for the cluster's note. And any exporter that got no answer took whole lines for the safe form, which neither is.

**Fix.** Every run asks. Without an answer the form stays undecided, and the exporter waits at the first line for which it matters.

**Test.** `TestAJobsLineWaitsUntilTheClusterSaysHowALostTopicHadIt`.

**Cost.** With the cluster down, such a run starts some seconds later. To begin a topic with a job's lines from an archive, some cluster must answer, if only one from `dev --restore`.

A topic that the cluster could never note had [a bug of its own](kafka-splits-a-topic-that-was-never-noted.md).

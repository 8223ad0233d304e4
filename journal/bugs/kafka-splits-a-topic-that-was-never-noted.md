# A lost topic that was never noted came again in another form, and steps were booked twice

**Found by** an independent test of the exporter, by a model.

**How it showed.** An exporter that read only observers, or was of release 1.3.0, sent a job's lines whole. The brokers lost both topics, and an exporter at a voter sent those lines again, split by key.

**Cause.** The form depended on whether the exporter could make a note, and the lack of a note was taken to prove that a topic is new.

**Fix.** In a cluster that began at level 5, every exporter splits every line, so no note is needed. In one that was raised, a topic with no note splits only the lines that are logged after it begins, which no earlier exporter can have sent.
The replica gives that time, so the exporter's clock does not matter.

**Test.** `TestATopicThatWasNeverNotedKeepsItsFormWhenItIsLost` and `kafka-from-an-observer.txtar`.

**Cost.** In a raised cluster, a new topic's backlog of jobs comes in whole lines, as in release 1.3.0. That release's exporter is not covered beside a cluster that began at level 5, where it has no reason to run.

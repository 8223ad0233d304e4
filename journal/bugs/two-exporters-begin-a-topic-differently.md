# Two exporters began one topic in different forms, and a job's steps were booked twice

**Found by** an independent test of the exporter, by a model.

**How it showed.** One exporter could not reach the replicas for its first 12 s, and another started meanwhile. One then sent a job's lines whole and the other split, so a consumer booked 217 of 385 steps twice.

**Cause.** An exporter chose its form when it found no cursor, and saved its first only once the feed gave something. It never looked again. Other filters got past the same way.

**Fix.** A topic's first cursor counts only if it lies just where its exporter saw the cursors end. Otherwise everyone passes over it, and its exporter finds its place afresh.
So does one that could not ask the cluster whether the topic is new, once the feed answers.

**Test.** `TestExportersThatBothFindATopicNewSendItAlike` and `TestAFirstCursorThatCameSecondIsPassedOver`.

**Cost.** One more request in a topic's life.

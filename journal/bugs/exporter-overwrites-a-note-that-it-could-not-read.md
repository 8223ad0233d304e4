# An exporter overwrote a topic's note that it could not read

**Found by** an independent reading of the exporter, by a model.

**How it showed.** In a unit test, the cursor was lost while the cluster had no majority. A topic of split lines went on with whole ones, which a consumer may book twice.

**Cause.** It went on without the note, so that an operator can export from such a cluster.

**Fix.** In a topic that has records, it does so only with `--reset`, and otherwise waits.

**Test.** `TestATopicThatHasLostItsCursorWaitsForItsNote`.

**Cost.** That wait.

# An exporter that had lost its cursor sent records that consumers drop

**Found by** an independent test of the exporter, by a model.

**How it showed.** After a restore, consumers drop later records that have no `reset` header. The cursor's topic was then lost, and the next run sent only such records.

**Cause.** The reset's name was only in the cursor.

**Fix.** Every start without a cursor takes a new name. A second test showed that a run of release 1.3.0 drops the name too, so a start from its cursor also takes one. Consumers now tell that release's own records apart by their history.

**Test.** `TestAConsumerTakesWhatFollowsTheLossOfAResetsCursor`.

**Cost.** A new topic's records have that header from the first.

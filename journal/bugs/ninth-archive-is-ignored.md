# The replicas ignored a name's ninth archive in silence

**Found by** an independent test of the archive, by a model.

**How it showed.** The archiver said `ready`, though no replica kept log for it or would raise an alarm.

**Cause.** A replica takes eight archives from each name, and did not say when it dropped a report.

**Fix.** It says so, and the archiver begins none.

**Test.** `TestANinthArchiveOfOneNameIsNotBegun`.

**Cost.** None.

# A reset lifted nothing if the cursor had been lost before it

**Found by** a model's reading of the exporter, and then shown with a broker for tests.

**How it showed.** After an override with a slow clock, the new writes came below the lost ones. A consumer that had not set its marks back dropped them.

**Cause.** Only a reset from a cursor searched the topic for lost writes.

**Fix.** The partitions' last records stand in for the cursor. They do not name their filter, so the source must confirm that the write is lost.

**Test.** `TestOrderRisesThoughTheCursorIsLostBeforeTheReset`.

**Cost.** Such a start reads about 30 batches of each partition.

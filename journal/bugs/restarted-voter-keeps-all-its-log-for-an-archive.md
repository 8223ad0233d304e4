# A restarted voter kept all its log until the archiver reported

**Found by** a model's reading of the code.

**How it showed.** In a unit test, it counted its whole log as unarchived. On a short disk that could refuse calls, which was not shown on real processes.

**Cause.** A saved position may be ten seconds old, and so lie before the log's start, which would pass for too late. So a restarted voter ignored it.

**Fix.** It keeps the log after that position, and never takes it for too late.

**Test.** `TestARecalledArchiveHoldsTheLogAfterItsPositionUntilItsArchiverHasLooked`.

**Cost.** None.

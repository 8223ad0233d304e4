# The loss of a large line's last piece got past the consumers' check

**Found by** an independent reading of the exporter, by a model. No run has shown it.

**Cause.** All pieces share one `order`, so the first made the line count as passed. A write that overtook the lost piece was then taken, and the line dropped as a repeat when it came again.

**Fix.** A consumer that joins pieces counts the line only once it is whole. For that, each piece follows the line before.

**Test.** `TestAllPiecesOfALineFollowTheLineBefore`.

**Cost.** None.

# A name that had long stopped archiving counted as the successor of a revoked one

**Found by** a model's reading of the replica, and then shown in a unit test.

**How it showed.** Two names had archived to one place in turn, and the later was revoked. The replicas forgot its position at once. The earlier one's was too old for any log to be kept, so the archive could get a gap.

**Cause.** Any other name that had ever reported on the archive was a successor.

**Fix.** It must have got as far as the revoked one.

**Test.** `TestANameThatStoppedEarlierIsNoSuccessor`.

**Cost.** None.

# A rehearsal passed calls, prices and failures that it had not compared

**Found by** a review of the limits and independent tests, by a model.

**How it showed.** The plan said `passed` when its replay stopped before later calls of a method, when a price changed in a row that no recent call had used, and when a call went from a panic to an endless loop.

**Cause.** It warned only of methods that it never reached and of sheets that lost most rows, and took all failures for one answer.

**Fix.** It warns of any call that is left out and of any changed row. A failure with another reason is another answer.

**Test.** `TestAReplayThatStopsBeforeAMethodsLaterCallsIsNoPass`, `TestAChangedRowThatNoCallUsedIsNoPass` and `TestWhatNoReplayedAnswerShowsIsStillNoPass`.

**Cost.** Every change of a sheet is `warned`.

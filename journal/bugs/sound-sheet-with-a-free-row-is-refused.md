# A sheet with a free row was refused for a decimal comma

Found by an independent test of the fixes, by a model.

**How it showed.** `800,0,1` was refused beside `44,0.5,2`.

**Cause.** Only whole prices counted as evidence that the next column holds digits.

**Fix.** Any price does. Zeros of an integer field pass if every row has digits beside it.

**Test.** `TestAFileIsReadAsItsAuthorMeant`.

**Cost.** None.

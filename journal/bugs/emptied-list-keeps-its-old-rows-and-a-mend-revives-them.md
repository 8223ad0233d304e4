# Emptying a list left its kept rows

**Who found it.** An independent test of timers, jobs and conversions, by a model.

**How it showed.** A voucher of 5,000 was deleted, and one of 7 granted. A mend from the kept rows made that one worth 5,000.

**Cause.** A kept list is owned by the list's parent, and rows were deleted only by their owner.

**Fix.** From level 5 a list's kept rows go when it is emptied, by a call or a step. Those that level 4 has left go when the empty list next gets a row.

**Test.** `delete-x-children.txt`.

**Cost.** None.

# The shadow took too many rows for ones that only the new rules had made

**Found by** an independent test of the probation's fixes, by a model. Those fixes caused both cases, and neither was released.

**How it showed.** A version spoilt accounts, and was not rolled back: its failures were *unclear*. In one case a timer, the same in both versions, had just made a row under the same key, and a sound version then failed its probation too. In the other the new version had added a row that the failing calls never read.

**Cause.** A question listed every row of each key after its timers had run. The shadow compared that with its own entry before they had.

**Fix.** Both sides are settled, and only the rows that the call read are listed. To read a list or a timer counts as reading its owner.

**Tests.** `TestARowThatATimerMakesUnderEveryVersionIsNoNewRow` and `TestANewRowThatNoCallReadsShieldsNoSpoiltOne`, which fail without the fix.

**Cost.** Every read of a row sets one bit.

**Still open.** Another independent test, by a model, had an unchanged timer copy a value from a new row into the account. The failing call then reads only the account, so one caller rolls the sound version back.
Before this fix that version stayed, but so did those that spoil rows in plain use, which is worse. No fix was tried. `TestAnOldFlawThatATimerCopiesFromANewRowRollsNothingBack` is expected to fail.

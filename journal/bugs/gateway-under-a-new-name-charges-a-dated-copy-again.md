# A gateway under a new name charged dated copies again

**Found by** an independent test of the stated limits, by a model.

**How it showed.** Copies of 17 and of 40 events were all charged again.

**Cause.** The rules trusted that a young copy would meet its receipt, but receipts are private to a name.

**Fix.** An account notes its last caller. When that changes, no request that is dated up to then is trusted to have a receipt.

**Test.** `TestNoCopyIsChargedUnderAnotherCallersName`.

**Cost.** About 25 bytes for each account that uses credit control. On a busy account, a new request that is no newer than the last under the old name may get `too_late`.

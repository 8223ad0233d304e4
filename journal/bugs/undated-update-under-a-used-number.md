# An undated update under a used number got 2001, and was not charged

**Found by** an independent test of the gateway, by a model.

**How it showed.** Reports of 10 and 20 seconds, both numbered 1, were charged as 10.

**Cause.** Only a date could tell a request from the one that had run.

**Fix.** [Traces](../what-an-account-remembers.md) have a digest of the amounts. Another digest gets `number_reused`, and a request whose trace has gone gets `too_late`.

**Test.** `TestAnUndatedUpdateUnderAUsedNumberIsChargedOrRefused`.

**Cost.** A true copy that is over an hour late may get 5012 in place of 2001.

# A request that ran out of fuel lost its usage

**Found by** a reading of the stated limits, by a model.

**How it showed.** No such request was known. With recounting there is one: 204 entries that all ask and are all recounted, on the fullest account.

**Cause.** The gateway answered 5012 to any failed command.

**Fix.** It sends the usage alone under a second id, as every copy then does too. The costliest of those that we found takes 85% of the fuel.

**Test.** `TestARequestThatRunsOutOfFuelIsStillChargedOnce` and `TestUsageAloneHasFuelToSpareThoughEveryEntryIsRecounted`.

**Cost.** Such a request is granted nothing.

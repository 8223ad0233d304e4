# A deferred 5G report freed a grant that was still in use

**Found by** an independent test (a model).

**How it showed.** 199 MB were granted from a bundle of 100.

**Cause.** Every entry went to the rules under its grant's name, which ends that grant. That is Diameter's meaning of a report.

**Fix.** An entry that asks for nothing, and has only deferred or offline containers, goes as a list of its group. That draws on the grant, and does not end it.

**Test.** `TestTheBillIsWhatTheNetworkReallyUsed`.

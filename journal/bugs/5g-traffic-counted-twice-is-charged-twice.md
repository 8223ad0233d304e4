# Traffic that an SMF counted online and offline was charged twice

**Found by** an independent test (a model).

**How it showed.** 80 MB in one online and one offline container were billed as 160 MB.

**Cause.** The gateway added up all containers, and never read `quotaManagementIndicator`.

**Fix.** An offline container is left out beside an online one of its service, and refused if it comes alone while its group has a grant. [The design note](../what-5g-containers-mean.md) has the options, and the case that is left.

**Test.** `TestTheBillIsWhatTheNetworkReallyUsed` and `TestOfflineUsageIsChargedUnlessItMayBeCountedOnlineToo`.

**Cost.** An offline service that shares its rating group with an online one is refused in a request that lacks the online one's container.

# A report with no grant was charged in another rating group's unit

**Found by** an independent test (a model).

**How it showed.** 200 MB in rating group 0 were billed as 5 s of voice, out of a call's grant, through either gateway.

**Cause.** The rules recounted an entry in the unit of any grant that it might mean, and group 0 might mean every group. RULES.md said so, and the model agreed.

**Fix.** A grant of another group counts only for an entry of group 0 that has none of its own units. The rules cannot tell a count of 0 from none, so the gateway sends the other counters of such an entry only if it truly lacks both its group and its own counter. Otherwise 50 s of idle data would still have been a call.

**Test.** `TestTheBillIsWhatTheNetworkReallyUsed`, `TestAReportWithItsOwnCountIsNotChargedInAnotherGroupsUnit` and `TestSecondsOfIdleDataAreNoCall`.

**Cost.** A report that names a group, and has only the units of a grant that named none, is now refused as `other_unit`.

# A full memory refused resends and deletes, and let sweeps, modules and jobs through

**Who found it.** A review of the documented limits and one of the design, both by models.

**How it showed.** At 90% of a voter's memory a resend got `memory_full`, so its fate stayed unknown. A job went on adding bytes, up to a quota that `init` had chosen for a larger machine.
Modules and jobs are kept for ever, and nothing counted them. Under a short disk's ceiling, `receipts_full` advised raising a quota, which could not help.

**Cause and fix.** See [the decision](../one-owner-of-room.md). The quotas that `init` chooses may still be too large, but no longer let the state outgrow a voter.

**Tests.** `TestAResendIsAnsweredThoughMemoryIsFull`, `TestASweepWaitsForMemory`, `TestTimersStayWithinMemoryAndMayMakeRoom`, `TestModulesAndJobsCountThoughTheQuotasFit`, `TestANewModuleIsRefusedIfItHasNoRoom` and `TestARefusalUnderTheCeilingAdvisesNoHigherQuota`. Each fails without its part.

**Cost.** A call that is refused for memory now takes an index. Modules and jobs are still kept for ever, so a cluster that they fill needs larger machines.

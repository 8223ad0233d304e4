# With the quota overdrawn, a key whose timer repeats could soon not be deleted

**Who found it.** An independent test of timers, jobs and conversions, by a model.

**How it showed.** After 18 s without room, each of 30 tries to delete such a key got `state_full`.

**Cause.** Its steps had piled up beyond what one call may run. Those that a try ran were dropped, so no try got further.

**Fix.** From level 5, a writing method that is catching up stores its steps even beyond the overdraft. It may be a delete, which no one can know until it has read. Reads and wakes are still refused.
The refusal no longer blames a conversion.

**Test.** `step-x-quota.txt`.

**Cost.** Any write could then take the records past their quota, until [a later fix](catching-up-outgrows-the-quota.md) kept that to deletes.

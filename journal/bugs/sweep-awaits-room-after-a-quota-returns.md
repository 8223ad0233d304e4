# A sweep that short disks paused stayed paused once there was room

**Who found it.** An independent review of the design, by a model.

**How it showed.** The quota was lowered, the ceiling was lifted, and the quota was restored. The job did not go on.

**Cause.** Only a change of the ceiling asked whether there was room.

**Fix.** From level 5 a change of the quota asks too.

**Test.** `step-x-quota.txt`.

**Cost.** None.

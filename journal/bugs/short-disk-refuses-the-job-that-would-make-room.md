# A short disk refused the job that would have made room

**Who found it.** An independent test of [the guard on modules and jobs](../one-owner-of-room.md), by a model.

**How it showed.** After 14 upgrades, another program crowded a small volume. A job of 130 bytes, which would have freed 54 MB, was refused.

**Cause.** Modules and jobs were sure of only a fortieth of the room, so they were blamed for a shortage that was not theirs.

**Fix.** They are sure of an eighth, and a job with up to 1 KiB of arguments always has room.

**Test.** `TestADiskThatOthersHaveCrowdedStillTakesAModule` and a case of `TestOnlyANewJobNeedsRoom`, which fail without the fix.

**Cost.** Small jobs are counted, but nothing bounds their number.

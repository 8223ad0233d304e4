# After a restore had cancelled a schedule, the feed could not be read from the restored index

**How it showed.** An independent tester of the operator's tools ran `restore --before-version` for a version that had been scheduled. A reader that resumed at the index in `restored.json` was told that writes were gone.

**Cause.** The restore cancelled the schedule with a command, so the new cluster began one index later than it said.

**Fix.** It drops the schedule without taking an index, as it does the old voters. To report the later index would have been wrong: that was another command's in the old cluster, whose readers would have taken it for kept.

**Test.** `TestARestoreTakesNoIndexToCancelASchedule`, which fails without the fix.

**Cost.** None. The digest in `restored.json` is still that of the old cluster's state.

**Attack.** Another independent tester reran the finder's script once on real processes, and it passed. No new case was run.

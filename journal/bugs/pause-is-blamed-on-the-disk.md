# A process that stood still blamed its disk

**Who found it.** Several drills failed for an alarm of a slow disk, of three seconds, with no fault dealt. A model then read the code for a cause.

**How it showed.** In the simulator, a voter that is paused for a second during a save says that its disk is slow to sync, and will not lead.

**Cause.** A save is timed on the loop. That allowed for short waits for a processor, but not for one long one.

**Fix.** The time for which the loop stood still is not held against the disk.

**Test.** `TestAPauseIsNotBlamedOnTheDisk` fails without the fix.

**Cost.** None. We do not know that this caused the drills' alarms. In two of them other programs shared the disk, so a sync may truly have taken 400 ms.

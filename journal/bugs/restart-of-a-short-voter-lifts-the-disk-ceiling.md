# One restart of a voter that was short of disk lifted the ceiling for good, and that voter halted

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** During a restart of two seconds, the state went from 1,230 records to 6,000. The voter came back outgrown, and halted on a full disk.

**Cause.** A voter that was away or loading reported no disk, and that meant plenty of room.

**Fix.** Every voter remembers what each other last said of its disk. While one that was short, or was never heard, has been unknown for under five minutes, the ceiling on new records cannot rise.

**Test.** `TestARestartOfAShortVoterLiftsNoCeiling`. `TestOneVotersDiskStopsNoChargeUnlessTheMajorityNeedsIt` required the ceiling to go three seconds after a crash, which is this bug. It now requires it to stay then, and to go after five minutes.

**Cost.** If the short voter is dead, new records are refused for five minutes longer.

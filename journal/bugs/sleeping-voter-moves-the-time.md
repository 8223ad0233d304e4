# A voter that had slept through a growth let two fast clocks of five move logged time

**Found by** an independent test of the core, by a model.

**How it showed.** A founder was paused while three voters grew to five. It woke beside one other, and both clocks were an hour fast. Voters that then restarted took its time, and a key paid twice.

**Cause.** Once a voter had served, its reckoning counted for any list of voters, for the life of its process.

**Fix.** That lapses when the reckoning jumps ahead, until the cluster has logged the new time. Meanwhile only voters that count the same list adopt it. If the list changes, the voter falls back on its time from before the jump.

**Test.** `TestAVoterThatSleptThroughAGrowthMovesNoTime`.

**Cost.** None.

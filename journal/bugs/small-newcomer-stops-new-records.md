# `voters add` promoted a newcomer that had no room, and every new record was then refused

**Found by** an independent test of the disks' guards, by a model.

**How it showed.** The newcomer's volume held the state, but not an archive's 4 GiB of log as well. The command exited with 0, and from then on new records got `state_full`. A move would by then have removed the roomy voter.

**Cause.** The ceiling goes by the smallest voter, and a promotion checked only the majority.

**Fix.** The replica that takes a promotion asks the learner for its status. It refuses if that disk or memory would stop new records, unless a voter's does so already. It counts the archive's room even if the learner has yet to hear of the archive.

**Test.** `TestALearnerIsNotPromotedWhileItWouldStopNewRecords`.

**Cost.** One survey for each promotion. A learner whose client port that replica cannot reach is not checked.

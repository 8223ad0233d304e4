# A learner's key could halt every voter with one byte

**How it showed.** A packet that named a level above the binary's halted each voter, and the learner could not then be removed. A removed voter's key gave level 3 to a replica on an empty disk, which passed it on, and so halted the voters of 1.1.0.

**Who found it.** An independent tester of keys and access, with real processes.

**Cause.** A packet's level was taken before its sender's rights were checked.

**Fix.** A level is taken only from a member that may lead here. From any other, a packet of a higher level loses its parcels, and the rest holds nothing that is saved.
A level that the binary lacks halts it only if the sender is known as a voter. An empty disk cannot wait for a second opinion there, since it can read none, and the halt goes no further.

**Test.** `TestALearnersKeyCannotHaltAVoterByALevel` and `TestARemovedVotersKeyGivesAnEmptyDiskNoTermAndNoLevel` fail without the fix.

**Cost.** A binary that is too old, and reaches only learners, waits and does not say why. A key that [can lead a replica](keys-that-no-list-ends.md) can still give it any level.

**Attack.** Another independent tester sent real voters about 15 s of random packets, reports and parcels with a learner's key, and none crashed. The bug's own case was not run again.

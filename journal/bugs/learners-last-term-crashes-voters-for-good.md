# One message with the last term crashed the voters at every start

**How it showed.** A learner's key answered the leader with the term 2^64-1. The voters saved it and passed it on, and the next election overflowed. A removed voter's key did the same through a voter on an empty disk.

**Who found it.** An independent tester of keys and access, with real processes.

**Cause.** Any member's term was taken, as Raft prescribes.

**Fix.** No term is taken from a member that may not lead here. An honest learner can be ahead, if it heard a candidate that lost, and then it ignores the leader. So a higher term of the same era makes the leader call one election, which repeats until it has caught up.
A learner that is in a higher era than a proven majority now starts over, as a voter does whose override came to nothing.
Allowing a bounded jump was rejected, since many jumps reach any term. Now each step takes an election.

**Test.** `TestALearnersKeyMayOnlyAnswerTheLeader` and `TestARemovedVotersKeyGivesAnEmptyDiskNoTermAndNoLevel` fail without the fix. `TestALearnerThatIsSomeTermsAheadFollowsAgain` holds what must not be lost, and fails if a learner does not start over.

**Cost.** A learner that is several terms ahead costs several elections. A key that [can lead a replica](keys-that-no-list-ends.md) can still give it any term.

**Attack.** Another independent tester found two ways round it on real processes. The last term still got in through a voter on an empty disk ([its entry](last-term-through-an-empty-disk.md)), and a stream of higher terms deposed every leader ([its entry](learner-deposes-every-leader.md)).

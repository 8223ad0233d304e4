# A learner's key could still crash every voter, through one on an empty disk

**How it showed.** At level 3, a voter's machine was replaced while a learner's key sent [the last term](learners-last-term-crashes-voters-for-good.md). The empty disk took it and passed it on, and every voter crashed at every start.

**Who found it.** An independent tester of how replicas trust their peers, with real processes.

**Cause.** A founder's `cluster.json` does not say that changes are signed, so on an empty disk any member had a voter's rights once a second one heard it. And voters hear learners.

**Fix.** Each report now names the members that its sender would not follow, and an empty disk needs a second member that would. Whoever elects a leader follows it, so that delays no true one.
That alone failed the finder's script, since the disk is proven before it releases the state that says that changes are signed. So until then it also refuses a member that a voter opposes, and nobody seconds.
Having `init` mark the files was rejected, since it does nothing for a cluster whose level was raised later.

**Test.** `TestALearnersKeyGivesAnEmptyDiskNoTerm` failed without the fix, and the finder's script passes with it.

**Cost.** Reports gain a field, which earlier releases ignore. Between its proof and that release, a disk is still open to the key if it reaches no voter, or if another in the same position seconds the key. `TestALearnersKeyCannotLeadANewDiskThatLosesTouch` shows the first. We weighed heeding the last word of voters that are out of reach. That would not outlast a restart, and a dead voter's word could hold up an override, so it was not built. An empty disk whose file lists at most one other voter has nobody to ask, and still takes the key for a voter's (`TestALearnersKeyCannotLeadAnEmptyDiskOfTwoVoters`).

**Later.** Both cases came of an empty disk that assumed unsigned changes. [That assumption is gone](../evidence-for-every-right.md), with the warning by other voters, and both tests pass.

**Attack.** Another independent tester ran real processes through wipes and random faults beside honest learners, and 5,472 answers were right. No stolen key was tried, so the bug's own case was not attacked.

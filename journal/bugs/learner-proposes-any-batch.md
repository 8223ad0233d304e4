# A learner's key could write any batch to the log

**How it showed.** At level 3, one Raft proposal from a learner revoked the operator. Three bytes of garbage halted every voter for good.

**Who found it.** An independent tester of keys and access, with real processes.

**Cause.** `rights.go` listed the messages that a learner may not send, and the list lacked this one. Going through the rest of a packet showed more: a short context in a heartbeat's answer crashed the leader, a learner could offer a voter a snapshot of its own making, and it kept a voter's rights from its removal until its link closed.

**Fix.** The list now says what a member that may not lead can send: answers to this replica, and word that its override was cut short. An answer to a leader is rebuilt from the fields that it needs, and acknowledges nothing beyond the log.
A learner's word on who has ended is dropped, and its inquiries are paced like an observer's. While a voter serves, a learner's snapshot is copied only after the voters' have failed. A removed member has no rights.
What is withheld is as if lost, which the Spin model allows already.

**Test.** `TestALearnersKeyMayOnlyAnswerTheLeader`, `TestAVoterCopiesNoSnapshotFromALearnerWhileAVoterServes` and `TestALearnerGainsNoRightsByItsRemoval` fail without the fix. So do `TestALearnersKeyCannotSayThatAVoterHasEnded` and `TestALearnersKeyCannotFloodAVoterWithInquiries`.

**Cost.** A voter may copy a snapshot from another site, although a learner beside it has one. A learner's snapshot is [still taken](learners-word-on-terms-and-snapshots.md) if it may be the only one. A replica that an operator has vouched for still follows any member, since an override goes to the longest log.

**Attack.** Another independent tester sent real voters about 15 s of random packets, reports and parcels with a learner's key, and none crashed. Through 153 faults around changes of voters, 57,585 answers were right. The finder's scripts were not run again.

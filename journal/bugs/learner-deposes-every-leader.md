# A learner's key could depose every leader as soon as it was elected

**How it showed.** At level 3, a learner's key answered each leader with a later term. There were about 100 leaders, hardly any call was answered, and the learner's removal could time out. Nothing was lost.

**Who found it.** An independent tester of how replicas trust their peers, with real processes.

**Cause.** A learner that is ahead, or has lost some of its log, can follow again only after an election. So a leader called one for each such answer.

**Fix.** It does so for a learner only once it has led for two seconds. Until then the answer is as if lost.

**Test.** `TestALearnersKeyCannotDeposeEveryLeaderAtOnce` failed without the fix, for each kind of answer, and the finder's script passes with it.

**Cost.** Such a learner may wait two seconds for each election. Its key can still cause one every two seconds, until it is removed.

**Attack.** Another independent tester ran real processes through wipes and random faults beside honest learners, and 5,472 answers were right. No stolen key was tried, so the bug's own case was not attacked.

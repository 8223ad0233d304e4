# `vouch` said that a learner was ahead of the voter that fed it

**How it showed.** `only-a-learner-has-a-snapshot.txtar` failed once in CI: `vouch` said that the disks lacked commands, and asked for `--force`. With 60 copies running at once, it failed 11 times in 120.

**A wrong guess.** The script's wait for the learner also matched a peer's state in the same status. We made that wait exact, and the script failed as often.

**Cause.** `vouch` read the end of the voter's log, and then the learner's. The voter was still appending, so the learner's later reading could be the higher one. Nothing was lost: the command refused what it should have allowed.

**Fix.** It reads the learners and observers first. A log that is fed by a voter then cannot be ahead of that voter's later reading.

**Test.** The same script, which then passed 360 times under the same load. It catches the bug only by chance.

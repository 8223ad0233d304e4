# A retired archive came back through a learner

**How it showed.** An independent tester of the operator's tools retired an archive while a newcomer was a learner. After the next roll every voter had it again, with its alarm. [The fix for new disks](new-disk-keeps-no-log-for-an-archive.md) caused it, and no release has it.

**Cause.** Voters tell learners of archives, and `--retire` did not ask learners.

**Fix.** It does.

**Test.** `retire-at-a-learner.txtar`, which fails without the fix.

**Cost.** While a learner does not answer, `--retire` says that it must be repeated.

**Attack.** Another independent tester tried real processes with the learner down, old credentials, a new archive in the same place, and rolls. The archive never came back.

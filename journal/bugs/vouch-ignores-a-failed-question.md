# `vouch` took a failed question for nothing to lose

**How it showed.** An independent tester found it by reading. If a request failed while `vouch` compared an observer's or a learner's log with the disks', it went on without `--force`, although that log held commands of another history.

**Cause.** The comparison fails for a log that ends before the disk's begins, which is only far behind. To pass over that, `vouch` ignored every error.

**Fix.** That case is now told by the logs' bounds. Any other failure makes `vouch` refuse without `--force`, as it did if the first questions failed.

**Test.** `TestVouchTakesNoFailedQuestionForNothingToLose` fails each question in turn. Without the fix, the last three go unnoticed.

**Cost.** None.

**Attack.** An independent tester ran `vouch` on real processes, with observers that were up to date, down, blank, of release 1.1.0, or one or two overrides behind. It never needed `--force`, and refused for one that held a lost history.
No question was made to fail, and no log had been trimmed.

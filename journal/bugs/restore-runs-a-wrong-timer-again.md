# A restore to before a wrong timer ran it again at once

**Found by** a reading of the code, by a model.

**Cause.** A restored cluster starts at the present time, so its timers are overdue. The leader runs them, and any job or migration, before an operator can pause or repair them.

**Fix.** `restore --pause` starts with both paused. That is not the default, since after a plain loss of the cluster the renewals of idle accounts would then wait for an operator.
An independent test, by a model, then had a scheduled migration run those timers. So with such a schedule, `--pause` needs `--cancel-schedule`.

**Tests.** `restore-before-a-wrong-timer.txtar` and `TestARestoreCanPauseTheSweep`.

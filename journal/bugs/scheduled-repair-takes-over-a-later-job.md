# A repair that was scheduled for a migration stopped a later job

**Who found it.** An independent test of timers, jobs and conversions, by a model.

**How it showed.** The migration ended, and a job began. The repair lacked that job, so 199,222 accounts were skipped, and `rulebook job` exited with 0.

**Cause.** A schedule did not say which pass it was for.

**Fix.** From level 5, a pass that begins notes in the schedule that it is to be spared. The repair then replaces only the code of timers. That one flag says all that an id of the pass would, and a schedule from level 4 needs no id made up for it.
At level 4 a replica refuses to start a job while a repair is scheduled. `rulebook job` exits with 1 for a job that was stopped.

**Test.** `step-x-schedule.txt` and `harmful-at-level-4.txtar`.

**Cost.** None.

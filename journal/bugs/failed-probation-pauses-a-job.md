# A failed probation paused an unrelated job

**Who found it.** An independent test of timers, jobs and conversions, by a model.

**How it showed.** A version that had changed the layout failed its probation after its migration had ended. That paused the running job, and to resume the job accepted the version.

**Cause.** Both were meant for a conversion, and acted on whichever pass was running.

**Fix.** From level 5 the probation pauses only a migration. To resume a paused job or drop does only that.

**Test.** `step-x-probation.txt`.

**Cost.** None.

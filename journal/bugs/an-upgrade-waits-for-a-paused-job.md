# An upgrade waited for good for a paused job

**Who found it.** The mirror's random search (a model's).

**Cause.** An upgrade follows a migration that an earlier version with the same module began, so that a repeated command goes on waiting for it. It took a job for such a migration.

**Fix.** It follows only a pass that converts records.

**Test.** `paused-job.txtar`.

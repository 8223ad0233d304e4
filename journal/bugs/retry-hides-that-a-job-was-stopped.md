# A retry hid that a repair had stopped the job

**Found by** a reading of the code, by a model, and then shown on the real programs.

**How it showed.** A repair stopped a job after 513 of 6,001 keys, one of which had failed. Once that key was retried, `job` exited with 0, though most keys had been skipped.

**Cause.** The command judged only the latest run of the id.

**Fix.** A retry's status says whether the first run was stopped, and the command then exits with 1.

**Test.** `retry-of-a-stopped-job.txtar`.

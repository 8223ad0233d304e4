# After hundreds of jobs with long arguments, `rulebook job` failed for good

**Who found it.** An independent test of timers, jobs and conversions, by a model.

**How it showed.** After 520 jobs, one that succeeded exited with 1, and so did the list: the message was over 64 MiB.

**Cause.** Every poll fetched every job, with its arguments, in one message.

**Fix.** The command asks for its own job by id, and the list comes in pages of about 1 MiB.

**Test.** `TestManyJobsComeInPages` and `jobs.txtar`.

**Cost.** None.

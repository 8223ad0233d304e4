# An export did not mark the lines that rested on its own steps

**Who found it.** An independent test of timers, jobs and conversions, by a model.

**How it showed.** After a repair, 2,191 keys had been exported with a value that they never had.

**Cause.** An export runs the steps that are due on a copy, and a repair may still replace their code.

**Fix.** Each such line has `"provisional": true`.

**Test.** `TestAnExportRunsMoreStepsThanOneCommandMay` and `steps-meet-export-and-restore.txtar`.

**Cost.** None.

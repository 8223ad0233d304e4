# Resuming a migration rewrote the verdict of a version that had been rolled back

**Who found it.** An independent test of the core, by a model.

**How it showed.** The converting module came again as version 4, failed, and was rolled back. After a pause and a resume, `rulebook versions` called it overruled.

**Cause.** To resume accepts a conversion by overruling every failed version with its module.

**Fix.** From level 5, that leaves out a version which its probation has rolled back. Such a probation paused nothing.

**Test.** `step-x-probation.txt`.

**Cost.** None.

# `--before-version` could give the state of two versions before, and its export left out timers that were due

**Found by** two independent tests, of the operator's tools and of steps, by models.

**How it showed.** A scheduled version failed its probation at its first call. `restore --before-version 3` then gave version 1, and exited with 0.
Apart from that, an export before a scheduled version lacked the paused timers that had fallen due between the last command and the schedule.

**Cause.** A replay steps back over the command that brought the version about. A schedule takes no index, so that command can also have begun the version before. And the export ran timers only up to the last command's time.

**Fix.** A replay checks the version at which it has stopped. If no state has the one that was asked for, it says so, and names the index on each side. The export runs timers up to the activation.

It still stops before the call that failed a probation. That is right: no state has both that call and the old version, and the call failed or was declined, so it wrote nothing.

**Test.** `TestAReplayGivesNoOtherVersionThanItsBound`, and `export-before-a-version.txtar`.

**Cost.** None.

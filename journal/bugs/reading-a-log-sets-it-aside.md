# `lost` and `salvage` could cost a replica its log

**How it showed.** By reading, and then in the simulator: an operator's read that met a damaged batch halted the replica, and had its next start set the whole log aside. Both commands say that they change nothing, and that log may be the last copy.

**Who found it.** An independent review of release 1.1.0, by reading.

**Cause.** The disk gave up its log on any read that found damage, whoever had asked.

**Fix.** The replica gives it up, when it halts for the damage. An operator's read only returns the error. A replica that needs the batch itself still finds the damage, and acts on it.

**Test.** `reading-a-rotten-log.txt`, which failed without the fix. `log-rots-while-running.txt` now also checks that a replica's own read sets the log aside.

**Cost.** None.

**Attack.** An independent reviewer read every reader of the log for whether it should set a damaged one aside, and found nothing. Only its own stories were run.

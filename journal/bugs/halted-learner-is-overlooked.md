# `status`, `lost` and `rejoin` overlooked a learner that had halted

**How it showed.** After a mistaken `vouch`, a learner returned with a lost command, and halted. `rulebook status` said only that it was a learner, with no alarm. `lost` and `rejoin` knew no such replica, unless `--addr` named it.

**Who found it.** An independent tester, on real processes.

**Cause.** These commands surveyed the voters, and the survey leaves out learners.

**Fix.** They ask the learners that the cluster lists, as `revoke` already did. `status` shows them in a table of their own, with their alarms, and counts them neither as voters nor as observers.

**Test.** `long/halted-learner.txtar`, on real processes. Without the fix it failed at `status`. What `lost` and `rejoin` did then is from reading.

**Cost.** `status` waits up to 3 s more for a learner that is silent. `status --json` has the learner among its `replicas`.

**Attack.** An independent tester ran `status`, `--wait`, `--json`, `--may-restart`, `lost` and `rejoin` from before and after the fix against real processes. The learner was absent or serving, and for `status` also frozen, cut off from one voter, or left with a minority.
That found one regression. A learner that could not reach one voter made `--may-restart` refuse a safe restart, beneath the line "Any one may be restarted now", because its margin counted with the voters'.
It no longer counts: `TestALearnerHasNoSayInARestart` fails without that, and the case passes on real processes. `--may-restart` now also approves the learner's own restart, where it knew no such replica.
By reading, `revoke` and `archive --retire` wait for the same replicas as before. The story passed five runs of five under the race detector, on busy cores.
A second reviewer read that remedy, and found it sound. Every serving voter that answers still has a veto, and a learner's word alone allows nothing.

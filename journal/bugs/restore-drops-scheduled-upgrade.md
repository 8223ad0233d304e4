# A restore let a scheduled upgrade lapse, and the cluster charged by the old rules

This covers `restore-drops-scheduled-upgrade` and `restore-lets-a-schedule-lapse`.

**How it showed.** A backup with a schedule was restored after that was due. If the voters had ever changed, or their number differed, the schedule lapsed as `not_ready` at the first command.

**Who found it.** An independent review of release 1.1.0.

**Cause.** `Refound` cleared all votes on staged modules, and the schedule is judged before any new voter can vote.

**Fix.** `Refound` gives the scheduled module a vote of ready from each founder. A majority was ready for it when it was scheduled. Other staged modules still lose their votes.
Waiting for votes instead would have run commands under the old rules after their time. `Refound` runs once, before the new cluster's first snapshot, so this needs no level.

**Test.** The scripts `restored-schedule` and `restore-keeps-schedule` failed before the fix. They wait for a real schedule, so they are among the long ones, and their schedules now lie further ahead, for a busy machine. `TestARefoundedClusterKeepsItsSchedule` holds the same on the state machine.

**Cost.** A new voter that cannot run the scheduled module halts at the first command, as it already did when the voters matched.

**Attack.** An independent reviewer scheduled a module, had the voters decline it afterwards, and restored to other voters. The fix overruled those votes, so the new cluster activated the module, and halted at its first command if it could not run it.
The founders now count as ready only if the old votes still allowed a majority. `TestARefoundedClusterKeepsARefusal` failed before that.
A second reviewer read that change, and found no fault: the old votes are counted against the old voters, before those are replaced.

# A copy of a past state showed a later balance

**Found by** a trial of the manual, by a model.

**Cause.** A restored cluster starts at the present time, and a read first runs its key's due timers, even when the timers are paused.

**Options.** Holding back only the timers would need a new format level, so it could not serve older archives, and rules that read the time, as for a bundle's expiry, would still answer for today.
A clock that goes on from the restored time only puts the wrong answer off. So the logged time stands still. The leader stamps each batch, so the machine and its formats do not change, and snapshots already cope with a time that stands still.

**Fix.** That is the default when `dev --restore` is given an index, a time or a version. A plain backup keeps its running clock, since nobody asked for a past time, and the manual promises that its schedules take effect. `--clock` chooses otherwise.

**Test.** `past-copy.txtar`.

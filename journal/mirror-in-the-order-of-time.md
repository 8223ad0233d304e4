# The mirror's rows come in the order of both the log and time

**The problem.** A step is dated when it was due, and may run after an upgrade or a break that is dated later. A key's rows then had one order in the log and another in time. Statements ended at a wrong balance, and past totals mixed two units.

| Design | Verdict |
|---|---|
| Run the overdue steps in the recount | A repair can still change them. Not built |
| Count a late step by its own version, and book the rest as a second recount | The sums are right. But the first recount's row stays, with a balance from before the step, so a statement in the order of time has a wrong line. Readers were told to use that order. Not built |
| Take the first recount back, and book it again after the step | Right in the order of the log only, with two more rows. Not built |
| Amend the first recount's row | A restore would have to undo the amendment. Not built |
| Let the upgrade reach an entry only after its overdue steps | Chosen |

The mirror already counted an entry that awaits a conversion by the old version. Now it counts every entry by the version under which its next step fell due. That is still a pure function of the entry and the catalog, so a census and a restart need no new state.
After each step the entry goes through the upgrades that were waiting for it, each dated at its own time.

**The cost.** While such steps are outstanding, the present totals have those entries in the old unit. `rulebook totals` warns, and `complete_before` shows it. Before, they were in the new unit but lacked the steps, with no warning.

A database of release 1.5.0 may have been written in the middle of that. The mirror sees it from `complete_before`, takes a census, and records a break for what differs.

## The search

`TestEveryPastInstantEqualsAnExportOrWarns` draws upgrades, schedules, rollbacks, failed probations, jobs, a stuck rewrite and its repair, pauses, kills, databases that go back, gaps and restores.
It asks for past totals both while steps are outstanding and at the end. Each answer must equal an export or warn, and a warning at the end needs a break. Every script now also checks that each statement adds up, and that its times never go back.
It has one voter, so overrides are left to the scripts.

    go test -tags tools ./cmd/rulebook/mirroring -run EveryPastInstant -seed 100 -seeds 20

# Old data with a layout scheduled behind a migration answered nothing until that migration ended

**Found by** a reading of the stated limits, by a model.

**How it showed.** Levels 1 and 2 could schedule a change of layout during a migration. Such data was not raised, so it refused every call, however far off the schedule was. With a stuck record it could not even take the repair.

**Cause.** The raise waited so that no call could run the old version after the schedule's time.

**Fix.** The cluster is raised at once. The schedule waits its turn, as the release that accepted it promised, and an alarm says so from the start. Only calls are refused, and only from a minute before its time, so that none runs the old version late. The exceptions that let `cancel`, `resume` and pings through below the served level are gone.

**Test.** `schedule-behind-a-migration.txtar`, and `TestAScheduleThatFellDueIsJudgedBeforeAnOutdatedClusterServes`.

**What is left.** If the migration outlasts the schedule's time, calls must either stop or run at the old prices. They stop, until it ends or the operator cancels.

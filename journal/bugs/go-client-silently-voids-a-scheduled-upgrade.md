# The Go client voided a scheduled upgrade, and returned no error

**Found by** an independent test of the documented limits, by a model.

**How it showed.** After `Rollback` or a plain `Upgrade`, the prices that were scheduled never came.

**Cause.** The guard was an option of the client. Callers over gRPC lacked it, and it could race with a new schedule.

**Fix.** From level 5 the state machine refuses either command as `schedule_voided`, unless it says that it may void one. The Go client checks by default at any level, and has `VoidSchedule` and `ForceRollback`.

**Test.** `TestOnlyACommandThatSaysSoVoidsASchedule` and `TestAScheduleIsKeptByDefault`.

**Cost.** One bit in two commands, at level 5. There, `--force` from a command line of 1.3.0 no longer voids a schedule.

# A check that could not be made counted as passed

**What went wrong.** An upgrade with `--skip-rehearsal` stopped a timer that `fallback.json` protects, without `--force`. The voter that the client asked was over 15 s late in compiling,
so it could not describe the module, and the client took a missing description for one that lacks nothing. A model's stress test found it.

**The fix.** The client asks the other voters, and fails with `not_ready` if none can describe the module in time. No check accepts a missing description any more.

Reading the paths of an upgrade, a rollback, a job and a repair for the same mistake found four more:

| Where | What was skipped | Now |
|---|---|---|
| A rollback from Go, of a version that was still to come | Both of the client's checks, though that version could arrive first | It is refused without being sent |
| A replica that gave up its state between its ping and its status | Whether timers await a repair, or need too many modules | It sends the client to another |
| A replica whose catalog was behind the version to replace, and had no timers yet | The same | It catches up first |
| The same replica, given a drop of a table or the retry of a job, which name no version | Whether timers await a repair | It always catches up first |
| A rehearsal of a rewrite, when a serving voter did not tell its status within 2 s | Whether the records fit on its disk | The plan warns, so it has not `passed` |

**Tests.** `TestACheckThatAReplicaCannotMakeDoesNotPass`, `TestARollbackOfAVersionStillToComeIsNotSent`, `TestAStaleCatalogLetsNoCommandPassUnchecked` and `TestARehearsalWarnsOfADiskThatItCouldNotMeasure`. Each fails without its fix.

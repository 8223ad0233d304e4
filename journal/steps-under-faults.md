# Checking steps under faults

## The problem

Timers, jobs and events had tests on one machine, and the leader's wakes had one search of storms. That search only counted the timers left at the end.
A renewal that ran twice, at the wrong price, or never reached the feed would have passed it. Nothing took steps through an override or a restore.

## Options

| Option | Verdict |
|---|---|
| Compare replicas with each other | Already done by attestations. It misses whatever all of them get wrong |
| Run every step at its instant in a model, and compare answers | Not built. It cannot predict a repair or a full quota, where the result depends on how far the background had got, and says nothing of the feed |
| Replay the feed, and require each step to be its key's next | Chosen. The model never predicts *when* a step runs, only which comes next, under which version, and with what result |

The checker is [internal/proof/audit/steps](../internal/proof/audit/steps/record.go). It imports only the public API, so the simulator and the audit share it.
It shares no code with the machine, but was written after reading both the manual and the machine. Every step folds its time and its price into the account, so one mistake spoils all later answers.

The model needs every line of the feed, and a replica that crashes forgets those before its snapshot. So the simulator reads each replica's feed after every event on its loop.
At an override or a restore, the record is checked, its answers are dropped, and each line stands until the new history shows that index. Nobody has to work out where the histories part.

## What was run

    go test ./internal/proof/sim -run '^TestSteps$' -seeds 30000 -timeout 1h     # 3,000 runs, of 0.7 processor-seconds each
    go run ./internal/proof/audit -only midnight -accounts 1000                  # about three minutes

| In seeds 1 to 3,000 | |
|---|--:|
| Timers, jobs and conversions, each on one key | 869,000; 321,000; 162,000 |
| Of those, failed timers and failed jobs | 41,000; 46,000 |
| Steps that ran after their version had ended | 152,000 |
| Versions by schedule, rollback, repair and probation | 2,536; 1,697; 572; 481 |
| Crashes, elections and copied snapshots | 29,000; 23,000; 8,700 |
| Overrides and restores | 785; 722 |

**They found no fault in the product.** Nor did the audit.

## Wrong guesses

- The first model took the manual at its word, that a timer runs under the version of its time, and 4 of 30 seeds failed. When a later version retries a failed renewal, the next renewal may fall in the failed version's time.
  The machine gives it to the retrying version, which is right, since otherwise the bad code would run again. The manual now says so.
- The usual storms keep a cluster down for much of a run: 300 runs made 460 upgrades and 37 rollbacks. Half the runs now have a squall, which strikes leaders briefly.
  With that, and rollbacks tried twice as often, 150 runs made 646 and 76.
- The story of a leader that is cut off at midnight at first missed the planted bug of a feed that keeps undone steps. It catches it now that its replicas keep their logs, and it checks that the leader has something to undo.
- A planted timer that is never unset ran for minutes without a verdict, since the model judges only at the end. It was left out. Such a bug would show as a timeout.

## That the checks can fail

[Twenty-one planted bugs](../internal/proof/sim/steps_mutants_test.go) are each caught within 15 seeds, and between them raise every kind of violation that the checker has.
The audit plants thirteen violations in its own record on each run. It was also run on a build in which a schedule owned timers only from its activation, and reported a midnight renewal under the old version.

## Not covered

Conversions that get stuck, a schedule whose hold of 30 s runs out, changes of voters and the raising of the level do not meet steps here. A simulated replica has one worker and no sheets; the audit's have up to four cores, and a sheet.
The audit makes no override or restore, and the simulator's restore starts from a snapshot, not from an archive.

# Review: disks, memory, links and tools

An independent review of [short disks and memory](../full-disks.md), [narrow links](../narrow-links.md) and [commands beside silent replicas](../silent-replicas.md).

## Changed tests

| Test | Change, and why | Verdict |
|---|---|---|
| Story `full-disk` | `KILL` became `TERM` after the story failed | The test was wrong. A story's `KILL` is a power cut, and after two among three voters the cluster waits for the third, by design. With `KILL` put back, the replica did start on its full disk, and only that wait failed. But `TERM` alone was less strict, so the story now has both, under one load |
| The same | `! curl` became a check for 503, and a pattern lost a space | Stricter: the verb succeeds on any status, and the old pattern could match nothing |
| The same | This review: each voter has its own fault switch. With one for both, the added power cut failed 3 runs in 26, since b1 halted first and left a1 nothing to write | Every assertion and wait is the same |
| The audit's promise 89 | `/livez` may be 503 once the log has met an I/O error or damage | Sound. Such a voter casts no vote until it restarts. It changes a documented answer, so the changelog says so. No check of the audit's changed. The promise now counts 200 there as a breach too, which `full-disk` checks |
| `encode_test.go`, `saving_test.go` | They follow changed signatures | As strict |
| `feed_test.go`, `machine_test.go`, `javascript.txtar`, `python.txtar` | Cases were added | Stricter |
| Story `refused-module-remove-leader` | This review: its module asks for host level 9, since level 2 now exists | It asserts the same refusal |
| The simulator's `gamble` | This review: a write that gets `state_full` must not have run. Before, any receipt counted as a run, which failed the new storm on short disks | No earlier search met that refusal |

## Found and fixed

Each test failed before its fix.

| Fault | Test |
|---|---|
| A short disk dropped log that an archive lacked. On real volumes the archive lost 3.2 million commands for good | `TestShortDisksKeepTheLogThatAnArchiveLacks` |
| One voter that needed 110% to 115% of its room had the whole cluster refuse charges | `TestOneVotersDiskStopsNoChargeUnlessTheMajorityNeedsIt` |
| A migration or a job that the ceiling had paused waited for an operator | `TestAPassThatTheCeilingPausedGoesOnByItself` |
| Timers went on filling the log while calls got `disk_full` | `TestFullDisksStopTheWakes` |
| A voter that was cut off said that the voters' disks were full, by its own alone | `TestAVoterThatIsCutOffDoesNotSpeakForAllDisks` |
| A voter a little larger than the state had all writes refused whenever it tried to load that | `TestAVoterThatIsBarelyLargerThanTheStateStopsNoWritesUnlessItServes` |

A replica that restarted itself could find its own port still bound, and exit. That hung `full-disk` in 2 runs of 43, with five copies on three cores. It now waits for the port. In 55 more runs it did so once, and all passed. The likely cause is a listener whose `Accept` had not yet woken. No test forces that moment.

The JavaScript example had no types. It now passes `tsc --checkJs --strict` and ESLint. The Python one passes Ruff, and `mypy --strict` without stubs for gRPC. CI has since gained such checks.

## What held

- Three voters were killed three times, under load, on tmpfs volumes with no byte free, twice without their reserve. Each started. All served within about 3 s of getting room, and the accounts held exactly the 2,543,681 acknowledged top-ups.
- `TestStormsOnShortDisks` passed 300 seeds, with ceilings and shedding amid the usual faults. In the simulator no write fails for want of room.
- No API orders `SetCeiling`: only the leader does, at most twice a second. A dead voter's ceiling is lifted. A voter that lies about its disk can stop new records, but not charges.
- A roll from 1.2.0 with one short disk, a raise to level 4, a migration that paused and resumed, and a wiped voter that caught up on short disks: none of 1.5 million top-ups failed.
- Seven voters shared three cores and one ordinary disk, in saturation, beside twelve busy loops, while one copied a snapshot and four stuttered. None handed over, and none had an alarm at the end. `TestALinkIsNotBlamedForOtherTroubles` starves them in the simulator.
- Beside a frozen site, `console` served in 0.5 s, `kafka` made its topics in 0.1 s, and `revoke` reached its wait for leases in 0.7 s and ended in 13.5 s. Beside a frozen voter, an archiver resumed in 1.1 s.

## Left as it is

- A *new* archive waits its whole timeout, 10 s, for a silent replica. That replica may be the only one to remember an archive in that place.
- By the code, a replica whose disk is smaller than the majority's keeps a lagging archive's log until it is full, and then halts, as in 1.2.0.
- The drill counts a true alarm of short disk or memory on its own machine as a violation.

Not tried: a real control group's limit, and a snapshot that is sent over a leader's narrow link.

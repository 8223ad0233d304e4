# Review: a second reading of the reviews' own fixes

An independent review of what the reviews of [steps](steps.md), [wakes](wakes.md), [steps from outside](steps-from-outside.md), [disks](disks.md) and [healing](healing.md) changed,
and of [the checks of steps under faults](../steps-under-faults.md). It found no loss, fork or wrong answer.

## Found, and fixed

Each test failed before its fix.

| Fault | Fix | Test |
|---|---|---|
| The five bytes that note a timer's failure were free, and setting it again refunded them. So beyond the quota a key could grow with every failure | Growth leaves those bytes out, both ways | `step-x-quota.txt` |
| The pace ignored wakes that a full quota refused, however many steps each had run | It counts those steps | `TestThePaceCountsTheStepsThatAFullQuotaDrops` |
| Nothing compiled the versions that the bound had let go, so after a long pause all calls waited for each in turn | A replica starts on one as the backlog nears it. A backlog that drains faster than the compiler still waits | `TestAModuleThatWasLetGoIsCompiledAsTheBacklogNearsIt` |

We expected the second to stall calls, and it did not. With 1,000 keys of 45 overdue timers each, on one core, the slowest call took 23 ms before and 20 ms after. Those are single runs.

## Attacked, and held

- **Daily edits beside monthly timers do not reach the bound on modules.** A timer belongs to the version of its due time, and each version retries a failed one.
  Three real replicas took twenty distinct modules beside 1,020 monthly timers, one of which always failed. Each used 0.5 to 0.7 GB from the eighth to the last. `TestATimerThatIsNotYetDueKeepsNoOldModule` is new.
  The bound is reached only while timers stay overdue, or a job or migration stays unfinished. A step that needs a dropped version then takes memory beyond it, as the manual now says.
- **Steps keep a rolled-back repair's code.** Sound, by reading and by `TestSteps`, whose model has that rule. A rollback moves no step's instant, so no call can tell who ran it.
  The price is that a rollback does not stop a repair whose own steps are wrong. Only another repair does.
- **The yield,** by reading. It reaches no result, cannot divide by zero, and charges one long wake once, spread over the next wakes.
- **The heir's hesitation,** by reading. A held order passes `admits` and the filter again, so it is only a late packet.
- **The roll's mark,** by reading. No quorum reads it, none is set below level 4, and marking a voter takes one roll.
- **`AwaitsRoom`,** by reading. Every other pause clears it, and a repair keeps it together with the pause, so its encoding is unambiguous.

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| `TestWakesAndAJobShareOneCap` | Counts steps, and not entries, with the same limits and workload | The old one was wrong: it required twice the documented cap. The new one caught three planted bugs: counting entries (101,472 a second), a sweep that ignores wakes (75,264), and wakes that leave it no share (54,468) |
| `full-disk` | Gained a power cut | Weaker in one way: its load no longer had to be answered by the two voters alone. That is restored, with a second load for the power cut. It passed eight runs of eight |
| The same | A fault switch for each voter | As strict. Both disks still fill |
| `repair-x-rollback.txt`, `timers.txtar` | Follow the new ruling | As strict: they assert versions or balances |
| `TestSteps` | Repairs again only if the cluster asks | Stricter: all steps must now finish without that help |
| The simulator's `gamble` | `state_full` means that it did not run | As strict: it requires no run at all |
| The simulator's oracle | Looks up a version's module | The same for all earlier runs |
| The planted bugs `idle-leader-keeps-waking`, `no-patience`, `silence-starts-with-the-boot` and `no-tick-is-missed` | Their code moved | The same bugs. Each was seen caught again, as were the three new ones in consensus |
| The audit's `margin` and `forget` | Split into functions | The same faults and checks |
| `refused-module-remove-leader` | Asks for host level 9 | The same refusal |
| `TestALogThatDoesNotFitIsShedAndThenAsksForASnapshot`, the scenarios' `show migration`, the fuzzers' seeds, and the fixtures of exports and rehearsals | A new argument, field or case | As strict |
| Two tests of `feed.Write` | Their writes have no method again | Stricter |

## Left as it is

These come from reading, and were not reproduced.

- After a restart, all of a replica's log counts as unarchived until the archiver reports. So it does for an archiver that has never reached its store. On short disks that brings `disk_full` sooner than need be.
- A replica that waits for its own port does not heed a signal to stop, for up to 30 s. If that port is the monitor's, each try is a whole start.

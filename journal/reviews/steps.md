# Review: entries, timers, jobs and kept rows

An independent review read the state machine's part of [settling](../settling.md), and tried to make it fork or answer wrongly. It did neither. The faults that it found were of availability.

## What it found

| Fault | Fix | Test, seen to fail first |
|---|---|---|
| After a repair was rolled back, even by its probation, every key with a timer or the job outstanding was refused. That included a job which the repair had stopped. For timers there was no alarm | Those steps keep the repair's code | `repair-x-rollback.txt` |
| Beyond the quota, a timer that failed refused its key's writes, since the note of its failure adds five bytes | Those bytes always fit | `step-x-quota.txt` |
| Beyond the quota, a key with a backlog got `catching_up` for ever, since its progress was dropped | It gets `state_full` | `step-x-quota.txt` |
| With overdue timers of nine modules, a cache of eight instances missed every time. One wake took 8.7 ms | Each module keeps its instance until it is unloaded: 42 µs | `TestOverdueTimersStartEachOldModuleOnce` |
| A damaged header whose ids were out of order decoded, and such a timer could never be unset | It is damage, so the replica halts and rebuilds | `FuzzDamageNeverPanics` |
| The plan did not say that a repair which lacks the running job stops it | It warns | `TestThePlanWarnsOfARepairThatStopsTheJob` |

## What held

- **Forks.** `TestNoHistoryOfStepsForks` is new. It mixes what the gate's model leaves out: repairs with steps outstanding, full quotas and disks, entries at their limit, backlogs, and schedules that lose their votes.
  A second replica follows with other workers and partitions, converts ahead, rewinds and restarts. No history of 80 forked. After each, one repair and the background's scan left nothing outstanding.
- **Levels 1 to 3.** Release 1.2.0 recorded 24 random histories, of 44,419 commands in all, with repairs, rollbacks, probations, schedules, raises and overdrawn quotas. This code came to the same chain after every command. That check was made once, and is not kept.
- **Snapshots.** One with tables, kept rows, a job and a schedule was cut at every byte, and changed at every byte. Its header was also cut or changed in 6,840 ways and sealed again. None panicked. It now seeds `FuzzRestore`.
- **A late schedule across a restore** keeps its timers with the old version, and one that was still held does not (`TestARestoreKeepsAScheduleLate`).
- **The shortcut for conversions of host level 1** is right because the converter's instance is closed whenever the pass, its code or the registry changes. That was checked by reading, and by the histories of 1.2.0.
- **The scripts of meetings** were checked line by line against the rules that they state.

## Rulings

- **A retried timer sees its first due time.** It stands: otherwise a billing day would drift. The manual now says that a series then makes up every run that it missed.
- **A timer or list without its parent row fails.** It stands: the other choice loses data silently.
- **A repair that lacks the running job stops it.** It stands, as the only way to stop one, with the new warning.
- **A repair that is rolled back refuses keys.** Overturned, but for conversions: see [the options](../settling.md#a-repair-that-is-rolled-back).

## Changed tests

| Test | Reason | Verdict |
|---|---|---|
| `scenarios/stuck.txt` | The operator's log line now gives the sizes | As strict. No receipt changed |
| `show migration`, in the scenarios | It leaves out new fields while they have their usual values | As strict. Any other value shows |
| `table_test.go` | A literal names its fields | The same |
| `everyKind` | It has the new commands | Stricter |
| The planted bug `convert-twice` | Its code moved | The same bug |
| `BenchmarkMachine` | It has flags for the versions | The same by default |
| `repair-x-rollback.txt` and `timers.txtar`, by this review | The ruling changed | They assert the balances and versions under the new ruling, and that a conversion still refuses |
| `FuzzDamageNeverPanics`, `FuzzRestore`, `FuzzListing` and four scripts of meetings, by this review | More cases | Only added to |

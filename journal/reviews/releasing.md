# Review: the last changes before release 1.3.0

An independent review read four groups of commits after 97a3c56f: [a rewrite's tail](../the-lone-slow-window.md), the fixes from [the audit](../promises-across-the-roll.md) and from fuzzing, and the release's fixtures and pages.
It found no loss, wrong answer or stop, and changed only documents.

## A rewrite's tail

| Question | Finding |
|---|---|
| Can snapshots starve while turns pass? | No. A sweep and a lack of spare voters share one flag, so two turns never pass in a row. A paused sweep does not count. Backups, short disks and rescues ask for theirs before a turn is considered |
| Does a snapshot still fall in the measured window? | Yes. At 5 million accounts each voter has a turn every 20 s, and the window ends 30 s after the sweep. But few begin during the sweep itself, so a rewrite's own p99 now has fewer snapshots in it than its control's |
| Does a restart grow? | **Yes, by up to one period of log,** until the first snapshot after the sweep. So does catching up from an empty disk. The guard is 90 s, while the targets for one machine are 20 and 30 s. `catch-up.json` met those with 18 and 29 s, long after its upgrade. Just after a sweep they are probably missed. That was not measured |
| Can a smaller table hide a lost file of the log? | No. The check of the log's end rounds up to 8 MiB, which covers any earlier start's size |
| Can a worker that yields hold up a job? | No. It holds no lock and no part then |
| Does the drill's `sync` flatter the figures? | It runs before any replica starts, and the history's write-back shares the replicas' disk. The reference's own drill has neither, so compare releases with `--source`. It precedes the drill's own build, so a first run on cold caches can still meet a write-back |

The programs build for macOS on arm64.

## The fixes

- **A timer that waits for no version** cannot be written: the encoder sets that flag only with a version. A step's kind keeps its one byte.
- **A rehearsal without a digest** is blocked as in 1.2.0. The one place that makes a replica's report always gives a digest.
- **The idle client** stops comparing. One that is away from its first choice still pings each second, which the page on calls now says.
- **Lanterna's v6 and v7** register the same conversion as v5.

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| The simulator's `checkSnapshot` | A replica need not part if its disk comes to hold the history that its snapshot names, and that keeps the batch | The old check was wrong: it judged by a history that the replica had left. The new one has the same 100 ms, demands parting in every other case, and also checks that the batch is final in the later history. `checkStart` still covers a crash in between |
| `TestSeeds`, `TestOutages`, `TestSteps` | Their bodies are shared with nine voters | The same draws in the same order |
| The audit's `midnight` | Calls go by every way in, with three tries | The same deeds and faults. Stricter: every write in doubt is settled, and one that ran unanswered fails |
| Its `diameter`, `squall` and `-changes` | Shared helpers, and bills in billionths | The same faults, and bills as exact. `squall` and `-changes` were read, and not run |
| `TestReleasedLevelsAreUnchanged` | Level 4, and reading states back | Stricter |
| `encodings.txtar`, `TestOnlyAReplicaWithNoSocketMayDieOfSIGTERM` | No iconv, awk or Bash | The same cases and verdicts |

Level 4's fixtures hold dates, timers and receipts. `TestTheCommandsReadLevel4` still passed with the replica's clock a year behind, and three years ahead.

## What ran

All on three shared cores, and all passed.

- The simulator's stories, its tests of snapshots, growth and short disks, 16 seeds each of `TestSeeds` and `TestStormsOnShortDisks`, and seed 13818019 of `TestWideReckless`.
- The drill's `TestSmoke` and `TestSharesOfTheLoadStreamToAChecker`. The other drills did not run.
- The audit, once, with `-seed 4201 -rate 400 -accounts 2000 -only midnight,diameter`. Its midnight checked 51,924 commands.
- The fixtures, the fuzzers' seeds, and four new or changed tests five times under the race detector.

Of the new tests, the storms on nine voters take 10 processor-seconds, the fuzzers' seeds about 10 s, and the test of table sizes 11 s under the race detector. All the checks together take 28,000 processor-seconds.

## What the shorter pages had lost

These are restored.

- **The changelog:** that nothing is served below level 3; the Go options `ExpectRise` and `KeepSchedule`; a step before a rotation; the early `overloaded`; that a backup no longer compiles the rules; and the archiver's new default rate.
- **Levels:** how the list of relays is stored, what a revoked name's files count, and that a sweep pauses beyond the quota.
- **Containers:** that a repeated first start needs all voters stopped, and makes a new history.

## The reviews' own changes

A second reading of 2fe46d88, 4b7dc0cf, ef7d44d9, 05ac5d92, e4ff6fdc and cde4cdc8 found no defect and no change to stored text, and judged their changed tests as strict. It did not attack them.

# Suspicions that were tried for release 1.4.0, and those that are left

Independent tests, by models, ran the real programs. Their finds are in [the notes on bugs](../bugs/README.md), or in [the known issues](../../README.md#known-issues).

## What held

| Tried | How |
|---|---|
| Release 1.3.0 under kills, pauses, cuts, and old and empty disks | 229,000 answers on three to nine voters, and 260,000 attempts over every protocol, with the feed and Kafka. Each checker caught three planted violations |
| Salvages and restores with steps under way | 24 salvages and 14 restores, against a model. Only seven salvages were in a job or a migration |
| `resolve` after real forks, and `vouch` with timers, jobs and keys | Corrupted memory, interruptions, old disks, and 18 overrides that were meant to lose |
| Unsynced folders after a restore, a rotation or an archiver's death | Power cuts on loop devices, with ext4, XFS and btrfs. Once, on ext4 with no journal, `verify` failed on a snapshot that seemed to have been pruned |
| A crash between a new history's snapshot and its log | 21 kills halted nobody, but may have missed the moment |
| A pooled account beyond a key's 64 KiB | 250 sessions took 40 KiB |
| The roll from 1.3.0, its way back, and the raise | Twice on three voters, under load and kills: no fork, and all 4,241 tracked writes stayed. Backups and archives of levels 1 to 3 restored, rose to 5, and exported as under 1.3.0 |
| A call to a destroyed cluster that took two minutes to give up | It was two calls. The drill sends some copies only once the first has ended, and each has its own minute. The restored cluster was found at 130 s as usual, and at 70 s with no copies |
| Diameter under faults, and a skewed clock | 303,000 requests under 646 faults, and 79 jumps of the clock by up to a year: no double charge |
| The Go client, HTTP and gRPC, and up to 56 observers | 730,000 writes under about 90 faults. 295,000 lines of the feed matched Kafka through 24 losses at the brokers, and 107 files of calls came through 222 interruptions |
| Steps through upgrades, and seven rolls from 1.3.0 with a raise | 635,000 writes, 512,000 steps and 182 versions, against a model |
| Changes of voters, up to nine | 49 episodes under cuts, pauses, old or empty disks and wrong clocks. 48 resends near their keys' expiry |
| True power cuts | 68 after moves or rotations, 67 on full disks of 1.5 GB, 41 in `vouch` and 27 in `salvage` |
| Archives in MinIO, exports and restores | 56 faults on two archivers, 100 exports against a model, and 28 restores, half of them from 1.3.0 |

## Not tried, or not explained

- One run of the audit's `kafka` and `batch` failed on crowded cores: an observer took 82 s to serve after a power cut. Its 657,795 commands were right. It was not repeated.
- No independent test has attacked the last fixes: those of the probation's blank rows, of a rewrite's guards, of held timers, of files around the raise, and of Lanterna's fast clocks. The last change of Lanterna's model was not independent.
- The fixes of clocks, salvage, `--before-version`, `lost`, the disks' ceiling and the log queue were only read by others.
- The roll with cuts, pauses or an archiver. `resolve` during a change of voters. A restore after a schedule's hold has expired.
- Power cuts after a change of voters, or on a full disk. Diameter under faults. Keys and files at their expiry. A real Kafka.
- A Kafka consumer that begins on a lagging exporter's record may ignore that partition for good, if that exporter dies. A stopping exporter may overwrite a reset's cursor.
- Old rows that are kept by default use up the 255 tables of a cluster's life.
- On full disks, callers that poll could starve a new reader of the feed of its ping, and the leader's pings take a little room.
- `--new-terms` may leave 30 s in which no gateway claims the terms, and a gateway of 1.3.0 compares none. A sheet accepts `Total (2)` as a row.
- `lost` omits an upgrade's terms of probation. `--answers /dev/stdout` fails if that is an unlinked file.

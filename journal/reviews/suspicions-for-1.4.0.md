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

- One run of the audit's `kafka` and `batch` failed on crowded cores: an observer took 82 s to serve after a power cut. Its 657,795 commands were right. It was not repeated, and neither was the soak of an hour.
- No independent test has attacked the fixes of what the tests of fixes found: in Kafka's cursor and order, the probation's shadow, Lanterna's terms, and the disks' guards at level 4.
- In two runs with repairs at level 5, a checker's model gave thousands of mismatches. That model lacks those repairs, and the mismatches were not resolved. Nothing forked.
- One run at level 4 ended with 76 records stuck, since every repair got `wrong_level`.
- A repair with neither flag may shed old rows. A stuck key with over 64 KiB of old rows may not be replaceable. The disks' guard may not count the probation's shadow.
- A Kafka partition that is refilled exactly to a consumer's offset may hide its loss. A real Kafka was never tried.
- A notice of Lanterna 1.3.0 that ends exactly at midnight is put off by the upgrade. That was seen only in the test kit.
- A successful `resolve` during a change of voters. A restore after a schedule's hold has expired. A real limit on memory.
- The governor, the archiver's choice of sources and `vouch` count a list of voters, and were not tried with a stale one.
- On full disks, callers that poll could starve a new reader of the feed of its ping, and the leader's pings take a little room.
- `quotas --fit` may ignore a smaller learner. `lost` omits an upgrade's terms of probation, and once gave a time 0.7 ms early. `--answers /dev/stdout` fails if that is an unlinked file. One refused removal said both that nothing was changed and that it may have run.
- A vouch that came to nothing was tried 53 times on real processes, but not with old disks, excused voters or `resolve`, nor beyond a founder's 32 notes. Those notes may spread through 1.3.0's snapshots.
- A removal may count on a halted voter for an archive's log. Revoking an archiver before its successor starts may release that log.
- `outages.txtar` failed once under the race detector, on cores so crowded that the start took 97 s: the leader did not excuse a killed voter. By reading, a leader that had already given up on that link has no evidence of the ending, and `HearEndings` takes the others' only for a voter that it has never heard. That was not confirmed.

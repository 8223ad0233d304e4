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
| The runbook at random, with five raises from mixed clusters | 198,686 answers through salvages, restores, overrides, moves and rotations. 174 commands of operators under 84 faults |
| Clients and connectors, again | 440,000 calls under 83 faults, 678 files of calls under 740 signals, 44 losses at the brokers, and 144,000 Diameter requests. 109,600 calls of the SDK matched native Go |
| The probation's shadow, after [its fork](../bugs/full-shadow-forks-the-replicas.md) was mended | 3.5 million commands on one to eight cores, with 57 faults, two runs beside 1.3.0. Only the cluster's own digests would have shown a fork |
| Backlogs among live events | 116,000 events and 180,000 copies through real gateways, under 85 faults. Only beside 1.3.0's rules, and under unrelated names, were five charged twice |

## Tried, and no bug

| Suspicion | Finding |
|---|---|
| Repairs at level 5 mismatch a checker's model | With repairs added to that model, six runs under faults matched exactly: 310,693 writes and 201,556 steps. Two others did not. Their repairs lacked a timer, which then waits with no line in the feed. That cause is inferred, and was not isolated |
| At level 4, records stay stuck since every repair gets `wrong_level` | The raise, which the refusal names, frees them (`repair-x-level-4.txt`) |
| A restore after a schedule's hold has expired | Touched and idle keys end equal (`TestARestoreKeepsAScheduleLate`) |
| A Kafka partition that is refilled exactly to a consumer's offset | The consumer learns of the loss at that partition's next record |
| The exporter stops at a loss from before a restore, or a change of its flags | It lacks the old archive or filter, and says so. Tests now follow the printed steps, and the consumer ends equal to the ledger |
| Modules and jobs are kept for ever | Replays need them. One that has no room gets a retryable refusal, which ends once there is room (`TestModulesHaveRoomAgainOnceTheVotersDo`) |
| A vain vouch, with old disks, excused voters, `resolve` or many eras | Four new stories pass, in the simulator only |
| The archiver and `vouch` count a stale list of voters | The replicas count the log's, and real runs lost nothing |
| `resolve` with revocations that are owed waits, or forgets a name | 16 runs after a real fork served, and refused the name. A fork in the catalog itself was not tried |

## Not tried, or not explained

- A real Kafka, and a real limit on memory. A vain vouch's notes in 1.3.0's snapshots.
- A timer that a conversion makes due at once is judged at the rehearsal's time, and not at that of `--at`.
- `unsafe_fallback` misses a new build at a replica of 1.3.0, or at one that has yet to compile it.
- A voter that missed the revocations of an override may lead. A successor such as `shop+2` may lose its half of the long-lived receipts once `shop` is revoked.
- A blind write that is too large only beside a new row may be blamed on a version on probation. `unsafe_fallback` may look too far behind a failed version, or not far enough after `--no-probation`, a rollback and a repeat.
- An exporter may send whole lines for a second after another has begun a lost topic with split ones, and one that began without the cluster's word may miss that.
- A standby exporter's note may have a stale count of partitions. An exporter of 1.3.0 beside a new one books a split topic's steps twice, so the changelog has all of them stopped first.
- A restarted voter compiles abandoned modules before the newest. With restarts every few seconds on starved cores, no upgrade got its votes for 270 s.
- With slow reads at every voter, a restarted observer waited 7.5 s for a parent. A Go client may prefer a name's useless second address for a minute.
- The sharing of the processor, with pipelined streams on saturated cores.

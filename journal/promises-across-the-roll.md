# Checking the promises across the roll, midnights and full disks

**No record showed a lost write or a wrong answer.** Two smaller bugs were found, and both are fixed. Two runs failed on a crowded machine, and their causes are inferred and not proven.
This was an independent review, which listed the promises from the brief, the contract and the manual. [The earlier checks](promise-check.md) have the method, and numbers here are those of [their list](../internal/proof/audit/promises.md).

## What no run had reached

| The audit had | It lacked | Now in |
|---|---|---|
| Disks that were full for two seconds, and emptied before the restart | A start on a full disk, a return with no restart, and a disk that runs short slowly | All four below |
| HTTP/1.1, gRPC's calls and the Go client under all faults | `rulebook call`, gRPC's streams and HTTP/2 under them | `ordeal`, `vigil`, `-roll` |
| A midnight through the Go client, checked against the feed | Resends, refusals, minorities and real-time order there. An archive, and exports | `vigil` |
| The roll from 1.2.0 | An archive, the old command line and Diameter across it | `-roll`, `voyage` |
| Nine voters under plain faults | Nine in any of the above | All four |

## The runs

Two runs shared five saturated cores. Each was `go run ./internal/proof/audit -seed SEED -rate 400 -accounts 2000` with these flags.

| Commit | Seed | Flags | What was checked | Result |
|---|--:|---|---|---|
| 97a3c56f | 4101 | `-changes 1 -rate 600 -accounts 20000` | 434,446 commands | **Failed** `door`, [below](#two-failures-on-a-crowded-machine). The history was sound |
| 19bf6554 | 4102 | `-only vigil` | 65,784 commands, 118,428 steps, 31 exports | **Failed**: it never came to rest. The record was sound |
| After that fix | 4102 | `-only vigil` | 81,696 commands, 121,520 steps, 32 exports | Passed |
| 8f77b673 | 4105 | `-only vigil -voters 9` | 86,316 commands, 126,190 steps, 34 exports | Passed |
| Before v6's fix | 4104 | `-only voyage` | The bills up to v3 | **Failed**: v6 was refused |
| The same | 4104 | The same, by way of v5 | 193,031 requests | Passed. That detour was a mistake, and was taken out |
| 8f77b673 | 4104 | `-only voyage` | 207,957 requests | Passed |
| 5e2bb26e | 4107 | `-only voyage -voters 9` | 162,492 requests | Passed |
| After both fixes | 4103 | `-roll -only crash -voters 9` | 244,502 commands, 703,502 lines of the feed, 7 exports | Passed |
| 8f77b673 | 4106 | `-only ordeal` | 189,592 commands, 531,180 lines, 15 exports | Passed |
| 5e2bb26e | 4115 | `-only` amnesia, ghosts, partition, pause, damage, diverge, oldhost, behind, probation, batch, revoke | 210,752 commands, 222,326 lines | Passed |
| 5e2bb26e | 4116 | The drill: `midnight.json --accounts 200000 --rate-scale 0.1` | 660,000 commands | **Failed** `alarm`, below. Every answer was right |
| 868ad56f | 4120 | `-only diameter` | 43,922 requests | Passed |
| 868ad56f | 4121 | `-only midnight` | 40,532 commands | Passed |

Four more were stopped for lack of cores, with no violation so far and their histories unchecked: first tries of 4102, 4103 and 4104, and a `-roll -only ordeal` on seven voters whose archive had passed `verify`.
In that one every rewrite was slow, and each check of the archive replayed them all for a minute. Now only every third is slow.

The calls of `ordeal` and `vigil` met 5,375 refusals as `disk_full` and 810 as `state_full`, and 3,651 of their answers came through the command line.

## The two bugs

**An idle Go client pinged for ever.** With no callers, the index rose by three a second, and the leader wrote a snapshot every ten seconds. The first guesses were the archivers and the disk's ceiling, but it outlasted both.
A client whose waits have grown compares its replica with a standby once a second, and only a new answer ended that. Now it also ends within ten seconds of the last answer (`TestAClientThatFallsIdleAfterSlowAnswersStopsComparing`).
A client that is away from its first choice still pings that one until it has moved back.

**Lanterna's v6 and v7 could not follow v3 or v4.** They lacked the conversion from layout 2, so the upgrade was refused, and changed nothing.
The episode was blamed at first, and given a step through v5. But RULES.md promises that conversion, so the rules got it (`TestV6ConvertsLayout2AsV5Does`).

## Two failures on a crowded machine

Neither was run again, and no limit was changed.

- **4101.** A learner gave no answer for 45 s, because its fetches of a snapshot were reset. Four audits and their compilers then shared the five cores. The audit's own gate closes a connection that has waited a second for it, which is the likely cause. The learner served later.
- **4116.** For 3.4 s before the load, one voter raised the alarm that its disk was slow to sync. An audit shared its cores, and much else shared the disk. The drill's own probe of that disk did not excuse the alarm.

## Planted violations

| Where | What | Found by |
|---|---|---|
| Each passing record of `vigil` | 19 forgeries. Six are new: a refused write that ran, and five kinds of wrong export | `steps`, all of them |
| The product | The log ignores a full disk | `recovery`, in `vigil`. The replicas could not start, so this shows nothing about lost writes |
| The product | Early receipts are forgotten at level 4 | `once`, `kept`, `replay`, `feed` and `innocent`, in `-roll` on seven voters |
| The product | The command line says of an unknown call that it did not run | **Nothing.** It said so of 18 writes that were never sent again, and the replay shows that none of them had run |

None was planted for the new checks of the level, or in the bills of `voyage`.

## The verdict

- **Held, in these runs:** 1 to 10, 12 to 16, 19, 22 to 24, 26, 28, 34 to 43, 49 to 51, 57, 64, 67 to 69, 75, 78, 120 to 123, 125, 126, 128, 132 and 136. Of 33, revocation.
- **In part:** 13 was thousands of commands behind. 120 had no Kafka. For 125 and 136 no alarm was judged, nor whether new records are refused before charges. Short and full disks were the fault build's, and no real file system's.
- **Broken, as before and as documented:** 25, in the cases X2 and X3. That is by reading.
- **Not checked:** all the rest. Among them are every figure of speed and size, Kafka, S3, wrong clocks, short memory, rehearsals, hostile callers, and the Go client of 1.2.0 except inside its command line and gateway.
  `ordeal` did not run with nine voters. `-roll` ran to its end with seven only on the copy with planted bugs.

## After the last fix

We ran `-roll`, `ordeal`, `vigil`, `voyage`, the eleven episodes and the drill above twice more, on a machine that did little else. Seeds 5101 to 5106 ran at 828f5b2a, and 5202 to 5207 at 2fe12a7a, which has the release's last fix.
Between them, each of the first four had seven voters and nine. All twelve passed.
None of them could have found that last bug, since their power cuts spare [files that another program has copied](bugs/a-copied-folder-is-not-synced.md).

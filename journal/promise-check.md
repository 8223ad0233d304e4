# Checking the promises from outside

[The list](../internal/proof/audit/promises.md) has 141 promises. The checks before release 1.3.0 knew the first 89, those up to 160c7105 the first 111, and the next the first 119. This page has the checks against it, each by someone who wrote none of the system: [the latest](promises-across-the-roll.md), one [of tables, timers and healing](#the-check-of-tables-timers-and-healing), one [after the work on speed](#the-check-after-the-work-on-speed), one [at 160c7105](#the-repeat-at-160c7105), one [of release 1.3.0 before its last fixes](#the-check-of-release-130), one [after the fixes of a9152b7](#the-repeat-after-the-fixes-of-a9152b7), one [at a9152b7](#the-check-at-a9152b7), one [at 696eb87](#the-check-at-696eb87), with [part of the audit after it](#part-of-the-audit-at-72b2475), [the whole audit at 35b835f](#the-whole-audit-at-35b835f), one [at 1981128](#the-check-at-1981128), one [after the last fixes before it](#the-check-after-the-last-fixes), one [at 04cf7de](#the-check-at-04cf7de), one [after the fixes of d98291b](#the-check-after-the-fixes-of-d98291b), [the whole audit before it](#the-check-at-d98291b), one [before that](#the-check-after-the-fixes-of-22f8ae3), one [at 22f8ae3](#the-check-at-22f8ae3), [an earlier one](#the-check-after-1ae3293), and [the first](#the-first-check-at-1ae3293).
*Held* means only that the named runs showed no violation. A reproduction of a bug overrules it, and other testers have found dozens with requests and faults that these runs lack.
[The journal's list](README.md) and the README's known issues have those.

## The check of tables, timers and healing

**90 promises held, one is broken, and 50 were not checked.** No record had a wrong answer or a lost write. One audit failed by a fault of its own, [below](#midnight-asked-too-much).
The list gained promises 120 to 141 and the exceptions X42 to X48. Promise 57, X2, X3 and X34 were reworded.

- **Held:** 1 to 19, 21 to 24, 26 to 28, 32, 34 to 44, 49 to 52, 54, 55, 57 to 62, 64 to 69, 71, 72, 75, 77 to 80, 82 to 84, 91, 96, 107, 112, 120 to 136, 138, 139, 141. The list's exceptions still limit many of these.
- **Broken:** 25, in the cases X2 and X3. X3 now ends with the patience, and X2 can now be a whole site. That was assigned by reading: `reboot` and `relapse` did not run.
- **Not checked:** 20, 29 to 31, 33, 45 to 48, 53, 56, 63, 70, 73, 74, 76, 81, 85 to 90, 92 to 95, 97 to 106, 108 to 111, 113 to 119, 137, 140.

| Promise | Limit of the check |
|--:|---|
| 20 | No run had over a million accounts, or 30,000 calls a second |
| 65, 135 | At 30,000 and 18,000 calls a second, on ten cores. No link between two sites was cut |
| 120 | Kafka's events were compared once, with a stand-in broker and no fault |
| 107, 121, 127, 129 to 131, 134, 141 | Mostly by hand, on three replicas and without load. `vouch` was not timed |
| 136 | Real disks were filled at once, so new records were not seen to be refused before charges |

Up to five audits shared 14 saturated cores, at niceness 10. Each ran as `audit -commit COMMIT -seed SEED -rate 400 -accounts 2000 -only EPISODES`.

| Commit | Seed | Episodes, or the flag in place of `-only` | Commands | Result |
|---|--:|---|--:|---|
| 977b333b | 41010 | midnight, jump, hush, silence, impatience, cramped, sickdisk | | **Failed** `steps` in midnight, and hung. Its history was not checked |
| 977b333b | 41011 | `-voters 9`: all twelve | 145,749 | Passed |
| 977b333b | 41012 | crash, blackout, pause, partition, amnesia, rewind, ghosts, damage, migration, behind, launder, tumult, diverge, oldhost, snapshot, void, thirds | 131,905 | Passed |
| 977b333b | 41013 | `-changes 1` | 191,097 | Passed |
| 977b333b | 41014 | archive, kafka, backup, schedule, probation, stuck, rehearse, excusal, restarts | 156,013 | Passed |
| bc89815a | 41010 | As the first, with the mended episode | 61,961, and 28,100 in midnight | Passed |
| bc89815a | 41015 | midnight, jump, hush | 32,921, and 26,072 in midnight | Passed |
| bc89815a | 41016 | diameter, batch, quotas, handover, leap, orphans, laggard, race, stepback | 279,712 | Passed |

bc89815a changes what a raise of the level unstages. It was read, and no run raised the level after it.
The drills ran one at a time on ten other cores, with `--seed`, `--accounts` and `--rate-scale`. Each answered and checked every command, with no violation.

| Commit | Seed | Workload | Accounts | Commands | Longest gap |
|---|--:|---|--:|--:|---|
| 977b333b | 41020 | `every-fault.json` | 300,000 | 9,000,000 | 366 ms, and 8.2 s when all were dead for 3 |
| 977b333b | 41021 | `failover.json`, at 0.25 | 600,000 | 5,100,000 | 795 ms |
| 977b333b | 41022 | `midnight.json`, at 0.3 | 400,000 | 1,980,000 | 579 ms. Each account's timer ran once, under the new version |
| bc89815a | 41023 | `nine-voters.json --voters 9`, at 0.3 | 1,000,000 | 468,000 | 500 ms |
| bc89815a | 41024 | `way-back.json`, at 0.3 | 400,000 | 1,800,000 | No fault |

**A third checker** was written from the manual alone, with rules of its own, and was not kept. Over HTTP, it compared every answer, the feed, the archive and an export with a model that runs each timer at its instant.
Meanwhile sheets changed, at once and on schedules, among rollbacks, jobs and pauses of the timers. Replicas were killed, paused, and restarted on old and empty disks. No violation was planted to test it.

| Commit | Seed | Replicas | Calls | Steps | Faults | Result |
|---|--:|--:|--:|--:|---|---|
| a37b2415 | 41001 | 3 | 16,246 | 10,200 | None, by a mistake in the script | Passed |
| a37b2415 | 41002 | 3 | 29,557 | 30,800 | 30 | It asked the archive for indexes from before the archiver's start. From that start on the archive matched, and so did all else |
| a37b2415 | 41003 | 3 | 47,465 | 34,600 | 29, of which 5 filled a real file system | Passed |
| bc89815a | 41004 | 7 | 79,283 | 101,000 | 14, of which 8 filled real file systems, 4 times those of all seven | Passed |

**By hand,** a project from `rulebook new` used events, tables, a list, a split, timers that work and fail, jobs, sheets, probation, `--keep-old` and a mend, as the manual says. Of 27 files for one sheet, 14 gave the same module, and 13 were refused with a row and a cause.
Rules that declined every charge got 81 calls. Rules that failed for 1% of the accounts were rolled back five times in five, and sound ones outlasted 11,000 declines in a row.
One thing misleads: `status`, the console, the plan and `export` count keys as "records", so 20,003 accounts with a SIM each are 40,006 records, beside a table `record` of 20,003 rows.

### Midnight asked too much

A power cut of all seven voters fell on `rulebook upgrade --sheet` as it started. It found no replica and gave up, with a retryable error that said truly that nothing had changed. That is meant, and `mistakes.txtar` requires it.
The episode counted that as a violation, and its next upgrade then waited for ever for the missing version.

It now runs the command again, only under that fault and after that error, and ends at a deed that fails. The same seed then dealt the faults in another order, so that pass does not test the change. Seeds 41017 and 41018 had the power cut forced onto that deed. Each met the error, and passed.

### The change to the story of full disks

0eb9b11b ends the first load of `full-disk.txtar` before the third voter returns, and begins a second for the power cut. **It is sound, and stricter on its point:** the two voters whose disks were full must now answer every waiting call alone. No limit, rate or fault changed.
It gives up a little: the first load's balances are no longer summed after the power cut, so only the second's are checked across it.

## The check after the work on speed

**66 promises held, one is broken, and 52 were not checked.** All 12 runs finished and passed, and none was repeated. No history had a wrong answer, or a lost write beyond those that `bitflip` loses on purpose and the cluster owns up to.
The execution engine, the sandbox, the table, snapshots, the log's files, attestations, the transport, the front door and the client had all changed since the last check, so the episodes were chosen for those.
The list gained promises 112 to 119 and the exceptions X35 to X41, and 31 and 91 were reworded.

- **Held:** 1 to 19, 21 to 24, 26 to 28, 30 to 32, 35 to 37, 39 to 45, 47, 49 to 52, 57, 60, 62, 64, 66 to 72, 75, 77, 78, 80, 82, 85, 86, 91, 96, 112, 113. The list's exceptions still limit many of these.
- **Broken:** 25, in the cases X2 and X3, as before. That was assigned by reading: `reboot` and `relapse` did not run.
- **Not checked:** 20, 29, 33, 34, 38, 46, 48, 53 to 56, 58, 59, 61, 63, 65, 73, 74, 76, 79, 81, 83, 84, 87 to 90, 92 to 95, 97 to 111, 114 to 119. So nothing was aimed at Lanterna, its gateway, Kafka, permissions or quotas.

**These runs were small and slow beside what that work is for.** Their states had thousands of records, so they say nothing of large snapshots, a large table, or hundreds of thousands of commands a second. Some promises held only in part.

| Promise | Limit of the check |
|--:|---|
| 1, 64 | The audit's power cut kills the process and removes its witness, but drops no unsynced write. Only `bitflip`, `wreck`, `damage` and `decay` cut or spoilt files |
| 11, 13, 17, 23, 24, 41, 52 | As in [the check of release 1.3.0](#the-check-of-release-130) |
| 18, 27 | By the load's unruly calls, and a faulty conversion. No module was malformed |
| 31 | Among clients, to within a factor of ten. Shares by name were not judged |
| 37 | No quota was full |
| 72 | For a status's index, version and digest, and not its margin |
| 80, 82 | For backups and their receipts. `salvage` did not run, and nobody was revoked |
| 91 | In a folder, with far less than 4 GiB of log. No store was down |
| 112 | Half the calls went to 20 accounts, on replicas with 1 to 4 threads. The record does not show which batches ran on several |
| 113 | Calls trapped, recursed and hoarded while replicas restarted. The record shows neither their fuel nor the form that ran them |

Up to five audits shared eight saturated cores, with 1,930,803 commands in their checked histories. Each ran as

    go run ./internal/proof/audit -commit COMMIT -seed SEED -rate RATE -accounts 2000 -only EPISODES

Two fixes came meanwhile, to the feed's head (c6339c30) and to refusals over HTTP/2 (e4a74cdc). Other reviews found both, and these runs had shown neither. Only the last two runs have those fixes.

| Commit | Seed | Rate | Episodes, or the flag in place of `-only` | Commands | Result |
|---|--:|--:|---|--:|---|
| 6a62fa92 | 23000 | 400 | `-changes 1`: levels, reshape, apprentice, decay, interregnum, detour, quarrel, gamble | 326,651 | Passed |
| 6a62fa92 | 23001 | 400 | bitflip, wreck, damage, blackout, sickdisk | 101,687 | Passed |
| 6a62fa92 | 23002 | 400 | archive | 98,815 | Passed |
| 6a62fa92 | 23003 | 400 | crash, pause, partition, migration, amnesia, diverge, rot, resolve, snapshot, stammer | 61,221 | Passed |
| 6a62fa92 | 23004 | 400 | overload, shed, crush, multiplex, interleave | 324,067 | Passed |
| 6a62fa92 | 23005 | 400 | thirds, sweep, unsweep, behind, leap, ghosts, deluded, quorum | 214,435 | Passed |
| 6a62fa92 | 23006 | 400 | detour, laggard, standby, handover, backup, taint | 306,993 | Passed |
| 6a62fa92 | 23007 | 1,500 | pause, blackout, migration, diverge, rewind | 78,234 | Passed |
| 6a62fa92 | 23008 | 400 | restarts, launder, excusal, vouch, cramped, tangle | 105,020 | Passed |
| 6a62fa92 | 23009 | 400 | bulk, misuse, feeder, orphans, probation, stuck | 132,994 | Passed |
| 40734afe | 23010 | 400 | overload, multiplex, interleave, migration, blackout | 120,292 | Passed |
| 40734afe | 23011 | 1,500 | oldhost, diverge, damage, crash | 60,394 | Passed |

## The repeat at 160c7105

**86 promises held, one is broken, and 24 were not checked.** This repeats [the check below](#the-check-of-release-130) after the last fixes. All 15 runs finished and passed. None was repeated.

- **Held:** 1 to 19, 21 to 24, 26 to 47, 49 to 53, 55 to 62, 64, 66 to 69, 71, 72, 74 to 82, 84 to 91, 93 to 96. The list's exceptions still limit many of these.
- **Broken:** 25, in the cases X2 and X3, as before. That was assigned by reading: `reboot` and `relapse` did not run.
- **Not checked:** 20, 48, 54, 63, 65, 70, 73, 83, 92, 97 to 111. So again no run was aimed at a promise that is new in this release (99 to 111).

The limits below on 11, 13, 17, 23, 24, 41, 52, 79, 89, 91 and 95 apply here too. 34 and 84 held for events only. No quota was full (37), `bitflip`, `perjury` and `encore` did not run (30, 69), nor did `salvage` (80), and a restore was not checked for revocations or a paused sweep (82, 87).

Up to five audits ran side by side, on four or eight cores each, with 2,210,313 commands in their checked histories. The rate and the accounts were those of the check below. Each ran as

    go run ./internal/proof/audit -commit 160c7105 -seed SEED -rate 400 -accounts 2000 -only EPISODES

| Seed | Episodes, or the flag in place of `-only` | Commands | Result |
|--:|---|--:|---|
| 19000 | `-changes 1`: levels, reshape, apprentice, decay, interregnum, detour, quarrel, gamble | 129,354 | Passed |
| 19001 | crash, blackout, partition, pause, amnesia, rewind, migration, upgrade, diverge, vouch | 38,718 | Passed |
| 19002 | resolve, quarrel, gamble, parents, oldobserver, revoke, duel, rotate | 82,743 | Passed |
| 19003 | kafka, archive, mildew, batch | 308,911 | Passed |
| 19004 | diameter, squall, rehearse, fright | 81,739 | Passed |
| 19005 | backup, handover, abandon, noreturn, taint, mixup, neighbours | 185,977 | Passed |
| 19006 | crush, overload, treacle, multiplex, interleave, bare | 279,145 | Passed |
| 19007 | bloat, plant, collide, heartbeat, siege, hoard, ambiguity, garble | 53,700 | Passed |
| 19008 | behind, ghosts, damage, rot, leap, laggard, vanish, figurehead, premature | 156,606 | Passed |
| 19009 | sickdisk, snapshot, tangle, rolling, thirds, triangle, wreck, margin | 75,505 | Passed |
| 19010 | `-upgrades 100`, which is 140 with its warm-up | 240,395 | Passed |
| 19011 | spy, deluded, feeder, orphans, sidedoor, canopy | 284,500 | Passed |
| 19012 | twins, late, phantom, mend, unsweep, shed, linchpin | 115,328 | Passed |
| 19013 | race, probation, echo, stepback, oldhost, queue, hostile, stuck, schedule, cancel | 163,192 | Passed |
| 19014 | misuse, grants, probes, relays | 14,500 | Passed |

## The check of release 1.3.0

**77 promises held, one is broken, and 33 were not checked.** These runs found no bug in the product, and no history had a lost write or a wrong answer. One run failed, through a fault of the audit.

- **Held:** 1 to 13, 15 to 19, 21 to 24, 26 to 28, 30, 32, 33, 35 to 49, 51, 52, 54, 55, 57 to 60, 62 to 64, 67 to 82, 85, 88, 89, 91, 94 to 96. The list's exceptions still limit many of these. Earlier checks counted such a limit as broken while it was a known issue, so their counts do not compare.
- **Broken:** 25. Four connected voters wait in the cases X2 and X3, although the brief allows a stop only for a fork. That was assigned by reading: `reboot` and `relapse` did not run.
- **Not checked:** 14, 20, 29, 31, 34, 50, 53, 56, 61, 65, 66, 83, 84, 86, 87, 90, 92, 93, 97 to 111. So no run was aimed at any promise that is new in this release (99 to 111), nor at Lanterna, its gateway or the rehearsal. The audit has no episode for most of the new ones.

Some held only in part.

| Promise | Limit of the check |
|--:|---|
| 11 | By the statuses' counts, and not by timing |
| 13 | Far short of 2 million entries behind |
| 17 | One kind of processor, and no module that the compiler gets wrong |
| 23, 24 | In the audit's rules, and not in Lanterna's |
| 41 | The Go client was this release's |
| 52, 89 | No clock was wrong |
| 63 | No encoding was lost with a history |
| 79 | The broker is a stand-in, and lost nothing that it had acknowledged |
| 80 | For `salvage`. No backup was taken |
| 82 | For receipts, in a restore from an archive |
| 91 | In a folder. No store was down |
| 95 | No operator with a schedule was revoked |

Three or four audits at a time shared eight saturated cores, with 1,637,330 commands in their checked histories. Each ran as

    go run ./internal/proof/audit -commit COMMIT -seed SEED -rate 400 -accounts 2000 -only EPISODES

Fixes went on meanwhile, so each later run took a later commit. The roll from 1.2.0 and the changes of voters ran only at the first, before the last changes to signed orders and to the allowances for old programs. None ran at the release's final commit.

| Commit | Seed | Episodes | Commands | Result |
|---|--:|---|--:|---|
| fed5a19a | 18000 | `-changes 1`: levels, reshape, apprentice, decay, interregnum, detour, quarrel, gamble | 332,213 | Passed |
| fed5a19a | 18001 | pause, diverge, rewind, upgrade, blackout, amnesia, vouch, migration, crash, resolve, partition | 70,602 | Passed |
| fed5a19a | 18002 | duel, eavesdrop, retire, revoke, lapse, cancel, spy, schedule, rotate | 186,263 | Passed |
| fed5a19a | 18003 | archive, kafka, mildew | 268,877 | **Failed** `verify` in mildew, through a fault of the audit. Its history passed |
| fed5a19a | 18004 | flap, standby, encore, quotas, batch | 208,321 | Passed |
| 765bc2fc | 18005 | race, probation, echo, crowd, stepback, oldhost, queue, hostile, downgrade, stuck | 202,070 | Passed |
| ef34fe54 | 18006 | probes, usurp, misuse, grants, strangers, revoke, outcast, relays, folders, bootstrap | 117,351 | Passed |
| ef34fe54 | 18007 | perjury, salvage, haste, excusal, bitflip, launder, crash, restarts, amnesia | 150,397 | Passed |
| e6624078 | 18009 | mildew, as replaced | 101,236 | Passed |

**The failure in 18003.** `mildew` replaces a file of one archive with its counterpart from another, and requires `verify` to name it. Both archives had begun with a copy of the same snapshot, and the two files had the same SHA-256.
So nothing was spoilt, and `verify` was right to pass. With the other archive's second snapshot in that place, the same binary named the file as foreign and exited with 1.
The episode now waits until both archives have two snapshots, and takes a file that differs. It requires of `verify` what it did before. Nothing else in the audit was changed.

## The repeat after the fixes of a9152b7

**52 promises held, 23 are broken, and 14 were not checked.** These runs found no new bug, and no history had a lost write or a wrong answer.

- The README's known issues break the 21 of [the check before](#the-check-at-a9152b7), and two more that it has since come to list: 63, for [a call in a lost encoding](bugs/call-runs-in-a-lost-encoding.md), and 84, for [the earlier gateway's 2001](bugs/refused-event-gets-2001.md). Those were assigned by reading.
- No run was aimed at 20, nor at 29, 46, 47, 60, 65, 66, 68, 73, 74, 76, 83, 86 and 88, which held at a9152b7. The limits on 13 and 17 are as they were then.

The runs had episodes that the fixes touch, and the 40 that the check before left out. `kafka`, `reboot` and `relapse` did not run again.
More fixes came after the first three runs, to the client, `--may-restart` and the time across a restart. Three audits at a time shared ten cores, at 400 commands a second on 2,000 accounts, with 2,026,295 commands in all. None was repeated.

| Commit | Seed | Episodes | Commands | Result |
|---|--:|---|--:|---|
| fafc071 | 17000 | `-changes 1 -from 2` | 251,384 | Passed |
| fafc071 | 17001 | skew, blackout, restarts, vouch, resolve, overdue, lifetime, schedule | 190,695 | Passed |
| fafc071 | 17002 | archive, mildew, backup, batch, quotas | 419,140 | Passed |
| fbff894 | 17003 | perjury, encore, bitflip, salvage, amnesia, haste, crash, interleave, standby, siege, hoard, flap, limp | 387,170 | Passed |
| fbff894 | 17004 | bloat, bulk, treacle, triangle, overload, strangers, folders, late, idle | 145,802 | Passed |
| fbff894 | 17005 | rewind, sickdisk, snapshot, snatch, relay, mixup, cramped, dawdle, neighbours, stranded, bystanders | 171,523 | Passed |
| fbff894 | 17006 | upgrade, crowd, downgrade, mend, namesake, oldmajority, oldobserver, phantom, queue | 99,818 | Passed |
| fbff894 | 17007 | heartbeat, collide | 5,418 | Passed |
| fbff894 | 17008 | retreat, sweep, unsweep, unwind, fright | 145,990 | Passed |
| fbff894 | 17009 | bucket | 93,428 | Passed |
| fbff894 | 17010 | skew, blackout | 46,871 | Passed |
| fbff894 | 17011 | restarts, shed | 69,056 | Passed |

## The check at a9152b7

**67 promises held, 21 are broken, and one was not checked (20).** These runs found no new bug, and no history had a lost write or a wrong answer. They broke only promise 25, in its two known ways.
The README's known issues break 8, 11, 22, 23, 25, 27, 30, 33, 34, 40, 45, 48, 53, 57, 59, 64, 69, 72, 75, 79 and 87. Those were assigned by reading, and other testers' finds at this commit are not counted.

Of 141 episodes, 101 ran, and so did `-changes` and `-upgrades`, with 3,364,001 commands in all. Every promise that held had a run aimed at it, or a check of every history.
But 13 was checked far short of 2 million entries, 29 over only 92 upgrades, and 17 on one kind of processor. Three audits at a time shared ten cores, at 400 commands a second on 2,000 accounts, with their disks in memory. None was repeated.

| Seed | Episodes | Commands | Result |
|--:|---|--:|---|
| 16000 | canopy | 72,842 | Passed |
| 16001 | kafka, restarts, feeder | 166,397 | Passed |
| 16002 | bare, leap | 212,195 | Passed |
| 16003 | `-changes 1 -from 2` | 287,875 | Passed |
| 16004 | crash, blackout, partition, pause, amnesia, laggard, handover, misuse, hostile, oldhost | 322,008 | Passed |
| 16005 | diverge, rot, resolve, vouch, haste, linchpin, perjury, probes, stuck, retire | 118,260 | Passed |
| 16006 | skew, schedule, stepback, abandon, migration, race, probation | 226,511 | Passed |
| 16007 | diameter, batch, lifetime, quotas, overdue, detour, interleave, ambiguity, backup | 273,376 | Passed |
| 16008 | revoke, duel, grants, relays, outcast, rotate, bootstrap, plant, rehearse, noreturn | 158,706 | Passed |
| 16009 | mildew, taint, salvage | 102,009 | Passed |
| 16010 | behind, orphans, shed, crush, siege, figurehead, vanish, premature | 194,694 | Passed |
| 16011 | reboot, relapse | 50,608 | **Failed** `majority` in each, as the known issues say. Its history passed |
| 16012 | `-upgrades 40` | 240,211 | Passed |
| 16013 | gamble, quarrel, tumult, launder, excusal, ghosts, void, margin | 206,214 | Passed |
| 16014 | encore, bitflip, wreck, survivors, stammer, thirds, tangle, damage | 159,681 | Passed |
| 16015 | archive, squall, sidedoor | 266,185 | Passed |
| 16016 | echo, cancel, lapse, twins, rollback, staging, rolling, quorum | 108,993 | Passed |
| 16017 | spy, usurp, eavesdrop, garble, multiplex, standby, deluded, parents | 152,034 | Passed |
| 16019 | stopwatch | 45,202 | Passed, on idle cores. The longest silence was 803 ms, for a cut link |
| 16100 to 16104 | A second checker | 118,351 | Passed |
| 16200 | The drill's `every-fault.json` with `--feed`, at 1,000 commands a second on 20,000 accounts | 300,000 | Passed, against Lanterna's model |

The second checker is not in the repository. It ran the release build on clusters of one to four voters, most with an observer. Voters were added, removed and moved all the time, 143 in all, beside upgrades, schedules, repairs, rollbacks and two raises of the level.
Meanwhile replicas were killed, stopped, paused or lost their witnesses. It replayed every answer through its own model, and in each record it noticed a write that had been taken out.

## Part of the audit at 72b2475

This commit has the fixes for promises 47 and 63 below. Small fixes came later, for `salvage`, `vouch`, `verify`, the archiver and the gateway. A maintainer began the whole audit at its usual load, in eight lanes of three cores.
The cores were saturated, with over 200 threads waiting, so it was stopped after a quarter of an hour. By then 29 of 141 episodes had ended in a checked history, with 3,858,647 commands. No history had a lost write or a wrong answer.

| Seed | Episodes | Commands | Result |
|--:|---|--:|---|
| 14000 | stopwatch | 198,090 | Passed |
| 14001, 14003, 14004 | skew, bucket, archive | | Stopped, with no violation until then, and no history checked |
| 14002 | canopy | | **Failed** `door` four times, and was stopped |
| 14005 | bitflip, siege, hostile, unsweep, twins, stuck, grants | 1,005,793 | Passed |
| 14006 | snatch, thirds, flap, spy, duel, strangers | 915,303 | **Failed** `door` in snatch. Its history passed |
| 14007 | margin, tumult, dawdle, queue, cramped, relay, bloat | 936,302 | Passed |
| 14008 | perjury, unwind, sweep, downgrade, survivors, orphans, deluded, quorum | 803,159 | Passed |

`door` gives a replica 45 s to answer. In 14006 a voter gave up its copy from a paused source, replayed 281,000 commands on starved cores, and had just reached the end at the limit.
In 14002 two observers were late. Starvation is the likely cause there too, but that was not traced. Neither run was repeated.

## The check at 696eb87

**65 promises held, 23 are broken, and one was not checked (20).** These runs found no new bug, and no history had a lost write or a wrong answer. They broke promise 25 in its two known ways, and several runs missed a time limit, as told below.

- The README's known issues break 8, 11, 22, 23, 25, 27, 30, 33, 34, 40, 45, 48, 53, 57, 59, 64, 69, 72, 75, 79 and 87. Those were assigned by reading. 71 and 86 [hold again](bugs/resolve-overtaken-keeps-its-snapshot.md).
- Other testers broke 47, since the Go client drops the deadline of a read that has no id. They broke 63 and 22 with a resend in the last minute of a 25-hour key, whose method had been removed. Their later finds are not counted.

This is not the whole audit. Of 141 episodes, 44 ended in a checked history, and so did `-changes`, with 1,211,967 commands in all.
So of the 65, promises 16, 18, 24, 29, 31, 38, 56, 58, 60, 65, 66, 73, 74, 83, 89 and the wrong clocks of 52 only keep their earlier verdicts.
Three to five runs shared five cores, on 2,000 accounts, at 300 commands a second through seed 13003 and then 200. After the first nine minutes all ran at niceness 10, which is that of a replica's compiler. Seeds 13050 to 13062 had their disks in memory.

| Seed | Episodes | Commands | Result |
|--:|---|--:|---|
| 13000 | `-changes 1 -from 2` | 367,142 | **Failed** `majority` in gamble. Its history passed |
| 13001 | archive, rehearse, revoke, phantom | 218,345 | **Failed** `recovery` in revoke. Its history passed |
| 13002 | unsweep, siege | | Stopped, to free the cores. No violation until then, and no history checked |
| 13003 | perjury | | **Failed** `rejoin`, and was stopped likewise |
| 13030 | resolve, quorum, diverge, rot, vouch | 17,138 | Passed |
| 13031 | crash, blackout, partition, pause, amnesia, thirds | 26,294 | Passed |
| 13032 | diameter, misuse, laggard, plant, collide, ambiguity | 38,380 | Passed |
| 13033 | perjury, haste, linchpin | 59,439 | Passed |
| 13034 | mildew | 157,761 | Passed |
| 13035 | garble, interleave, lifetime, detour, quotas, outcast | 97,077 | Passed |
| 13050 | revoke, duel, grants, spy, relays, usurp, strangers, eavesdrop | 69,499 | **Failed** `access` in usurp. Its history passed |
| 13051 | echo, figurehead, schedule, probes, vanish, handover | | **Failed** `rollback` and `upgrade` in echo. Stopped in handover for lack of time, and no history checked |
| 13053 | reboot, relapse | 36,757 | **Failed** `majority`, as the known issues say. Its history passed |
| 13060 | gamble | 36,414 | Passed |
| 13061 | usurp | 13,505 | Passed |
| 13062 | kafka, salvage, backup | 74,216 | Passed, and so did its restored cluster |
| 13100 | A second checker | 8,555 attempts | Passed |
| 13101 | The same | 48,926 attempts | **Failed** to recover in 90 s, once. Its history passed |

Each of the other failures was traced to a time limit that the overloaded machine missed. The audit is unchanged.

- **13001 and 13003** ran before the change of niceness, so compiling starved. A replica took 35 s or more to load a snapshot, and in 13003 it took 103 s. Both episodes passed at niceness 10, in 13050 and 13033.
- **13000 and 13101** failed within seven seconds of each other, while the machine's disk was saturated. In 13000, voters took 10 to 20 s to start and 39 to 52 s to load, and served within 2 s after the limit.
  In 13101, three empty replicas took about 45 s to start and 30 s to load, and served after about 150 s. With its disks in memory gamble passed, in 13060, though on seven voters and not four. `-changes` was not repeated.
- **In 13050,** usurp spent its one limit of 90 s on an upgrade and a rehearsal, so its 30 forbidden requests had expired before they were sent. On freer cores, in 13061, all were refused.
- **In 13051,** the low load took 142 s to make 1,001 calls fail, and echo waits for 90. The list of versions shows that the right rules returned at exactly that failure.

The second checker is not in the repository. It used the release build, with a network and a `/dev/shm` for each voter, through 18 changes of version and 17 faults. Its cuts dropped packets in silence, in one direction too.
It replayed the archive's feed through its own model, and added what the audit lacks: the feed's filters, the latest writes in `/v1/record`, and `export --until-time`. In each record it caught six planted violations.

## The whole audit at 35b835f

All 141 episodes ran once on this one commit, at the usual load, and 9,728,898 commands were checked. No history broke a promise. An independent tester wrote the script that shared them out, in seven lanes of three cores on a busy machine, and a maintainer ran it.
The commit has the fixes for promises 50 and 58. Four small fixes came later, for the archiver, `resolve` and `level`, and three for Lanterna's rules. `-changes` and `-upgrades` did not run.

In restarts, four voters got SIGTERM 24 ms after their start, before they could install a handler, and so ended by the signal. That is [finding 4](#earlier-findings) again. No program can prevent it, and they had taken no call. The audit [now allows for it](changed-tests.md#two-checks-of-the-audit).

| Seed | Episodes | Commands | Result |
|--:|---|--:|---|
| 12000 | stopwatch | 178,391 | Passed |
| 12001 | canopy | 248,343 | Passed |
| 12002 | skew | 231,915 | Passed |
| 12003 | bucket | 463,933 | Passed |
| 12004 | heartbeat | 45,033 | Passed |
| 12005 | mildew | 383,506 | Passed |
| 12006 | perjury, unwind, sweep, downgrade, survivors, orphans, deluded, quorum | 503,299 | Passed |
| 12007 | snatch, thirds, flap, spy, duel, strangers | 544,601 | Passed |
| 12008 | encore, stammer, rotate, launder, oldmajority, race, rewind, probes | 346,961 | Passed |
| 12009 | wreck, feeder, oldhost, abandon, behind, linchpin, resolve, premature | 404,069 | Passed |
| 12010 | gamble, echo, figurehead, folders, usurp, standby, rot, tangle | 376,933 | Passed |
| 12011 | handover, crowd, amnesia, crash | 305,084 | Passed |
| 12012 | archive, rehearse, revoke, phantom | 600,977 | Passed |
| 12013 | squall, excusal, salvage, damage, migration | 110,798 | Passed |
| 12014 | schedule, sidedoor, taint, void, shed, stranded, ambiguity | 445,341 | Passed |
| 12015 | fright, namesake, laggard, cancel, snapshot, ghosts | 452,472 | Passed |
| 12016 | diameter, restarts, vanish, garble, limp, rollback, bulk, pause | 374,946 | **Failed** `exit` in restarts. Its history passed |
| 12017 | neighbours, probation, leap, lapse, parents, haste, blackout, diverge | 386,612 | Passed |
| 12018 | kafka, collide, treacle, quarrel, hoard, bootstrap, partition, eavesdrop | 344,072 | Passed |
| 12019 | overdue, batch, retire, mend, upgrade, sickdisk, vouch, misuse | 414,235 | Passed |
| 12020 | bitflip, siege, hostile, unsweep, twins, stuck, grants | 596,826 | Passed |
| 12021 | retreat, noreturn, triangle, multiplex, stepback, bystanders, backup | 381,725 | Passed |
| 12022 | lifetime, detour, quotas, outcast, interleave, rolling, staging | 407,387 | Passed |
| 12023 | late, relays, idle, plant, oldobserver, overload, mixup | 333,624 | Passed |
| 12024 | margin, tumult, dawdle, queue, cramped, relay, bloat | 505,501 | Passed |
| 12025 | reboot, relapse | 109,760 | **Failed** `majority`, as the known issues say. Its history passed |
| 12026 | bare, crush | 232,554 | Passed |

## The check at 1981128

**63 promises held, 25 are broken, and one was not checked (20).** These runs found no new bug, and broke only promise 25, in two known ways.
The other 22 of [the previous check](#the-check-after-the-last-fixes) are still broken by the README's known issues. Other testers broke 50 at this commit, with a key that ends in a space, and 58, with a repair that was run twice at level 2. Their later finds are not counted.

Of 141 episodes, 133 ended in a checked history, with 2,496,115 commands. These did not: bare, bucket, crush, leap, skew, stopwatch, sweep, treacle. Nor did `-changes`, `-upgrades` or a model of Lanterna run.
So of the 63, promises 24, 29, 32, 39, 41, 65, 83 and the wrong clocks of 52 and 89 only keep their earlier verdicts.
Two or three runs shared seven cores, at 300 commands a second on 2,000 accounts, with `GOGC=100`. After the first eight minutes all ran at niceness 10, so that compiling did not starve. None was repeated after a failure.

| Commit | Seed | Episodes | Commands | Result |
|---|--:|---|--:|---|
| 1981128 | 10000 | batch, crash, encore, haste, lifetime, noreturn, phantom, relays, schedule, standby, tumult | 336,984 | Passed |
| 1981128 | 10001 | archive, dawdle, feeder, ghosts, interleave, limp, plant, sickdisk, siege, thirds, twins |  | Stopped in plant, to free memory. No violation until then, and no history checked |
| 1981128 | 10002 | fright, handover, hoard, mildew, namesake, neighbours, oldobserver, overload, quotas, stammer, stuck | 542,491 | Passed |
| 1981128 | 10012 | bulk, collide, duel, laggard, late, outcast, overdue, restarts, spy, vanish, void | 136,804 | Passed |
| 1981128 | 10017 | ambiguity, echo, figurehead, folders, garble, heartbeat, interleave, linchpin, plant, vouch | 124,309 | Passed |
| e33c61e | 10021 | canopy | 37,622 | Passed |
| e33c61e | 10023 | reboot, relapse | 40,931 | **Failed** `majority` in each, and nothing else. Both are known issues |
| 1981128 | 10030 | diameter, kafka, perjury, resolve, revoke, salvage | 84,863 | Passed |
| 1981128 | 10031 | amnesia, bitflip, blackout, misuse, partition, pause | 50,571 | Passed |
| 1981128 | 10032 | diverge, excusal, probation, quorum, rollback, rolling | 46,563 | Passed |
| 1981128 | 10033 | detour, hostile, margin, migration, oldhost, premature | 89,698 | Passed |
| 1981128 | 10034 | backup, bloat, bootstrap, grants, rehearse, rotate | 39,620 | Passed |
| 1981128 | 10035 | behind, damage, probes, retire, rewind, stepback | 38,640 | Passed |
| 1981128 | 10036 | gamble, launder, multiplex, thirds, usurp, wreck | 119,805 | Passed |
| 1981128 | 10037 | quarrel, rot, sickdisk, snapshot, tangle, upgrade | 35,574 | Passed |
| 1981128 | 10038 | ghosts, oldmajority, race, relay, staging, strangers | 26,827 | Passed |
| 1981128 | 10039 | bystanders, deluded, orphans, parents, shed, stranded | 81,592 | Passed |
| 1981128 | 10040 | cancel, crowd, downgrade, flap, lapse, queue | 76,141 | Passed |
| 1981128 | 10041 | abandon, feeder, idle, limp, mend, unsweep | 119,991 | Passed |
| 1981128 | 10042 | cramped, mixup, retreat, snatch, survivors, unwind | 193,695 | Passed |
| 1981128 | 10043 | archive, dawdle, eavesdrop, siege, taint, triangle | 126,943 | Passed |
| 1981128 | 10044 | sidedoor, squall, twins | 146,451 | Passed |
| 1981128 | 10100, 10101 | A second checker, on the release build | 60,766 | Passed |

The second checker is not in the repository. Fourteen HTTP callers used seven voters, each with its own network and `/dev/shm`, through 14 changes of version and 20 faults: kills, lost witnesses, stops, pauses, cuts and empty disks.
It replayed the feed and the reads through its own model of the audit's rules. In each record it caught seven planted violations: a lost write, a double one, a stale read, a wrong version, a wrong balance, an answer from a minority, and a refused write that ran.

## The check after the last fixes

**65 promises held, 23 are broken with a test that is expected to fail, and one was not checked (20).** These runs found no new bug in the system, and one in the audit, which is not fixed.
Of 141 episodes, 130 ended in a checked history. There was no time to finish batch, crash, encore, haste, lifetime, noreturn, phantom, relays, schedule, standby, tumult, whose promises keep their earlier verdicts. The audit checked 4,342,024 commands, and a second checker 207,953 under Lanterna's rules.

Each run took the newest commit that had been built, so no one commit had them all. Five or six ran at a time on a busy machine, each on three or four cores of its own, at 300 commands a second on 2,000 accounts.
But Z13 had the usual 1,500 on 20,000. None was repeated after a failure. None had the change to a stopped archiver in 074a1ff.

| | Commit | Seed | Episodes | Commands | Result |
|---|---|--:|---|--:|---|
| Z1 | 297e008 | 9503 | abandon, bystanders, diverge, gamble, laggard, misuse, overload, quorum, rollback, snatch, taint, void | 253,174 | Passed |
| Z2 | 7dcd6f4 | 9504 | ambiguity, cancel, downgrade, garble, lapse, mixup, parents, quotas, rolling, spy, tangle, vouch | 78,428 | Passed |
| Z3 | 297e008 | 9505 | amnesia, canopy, duel, ghosts, late, multiplex, partition, race, rot, squall, thirds, wreck | 241,604 | **Failed** `alarm` and `upgrade` in canopy: see below. Its history passed |
| Z4 | 297e008 | 9506 | archive, collide, eavesdrop, grants, launder, namesake, pause, rehearse, rotate, staging, treacle | 229,735 | Passed |
| Z5 | 297e008 | 9507 | backup, cramped, echo, handover, leap, neighbours, perjury, relay, salvage, stammer, triangle | 539,885 | Passed |
| Z6 | 1319059 | 9508 | batch, crash, encore, haste, lifetime, noreturn, phantom, relays, schedule, standby, tumult |  | Stopped for lack of time, in batch. No violation until then, and no history checked |
| Z7 | 7dcd6f4 | 9509 | behind, crowd, excusal, heartbeat, limp, oldhost, plant, resolve, shed, stepback, twins | 179,914 | Passed |
| Z8 | 1319059 | 9510 | bitflip, damage, feeder, hoard, linchpin, oldmajority, premature, restarts, sickdisk, stranded, unsweep | 153,036 | Passed |
| Z9 | 1319059 | 9511 | blackout, dawdle, figurehead, hostile, margin, oldobserver, probation, retire, sidedoor, strangers, unwind | 350,674 | Passed |
| Z10 | 1319059 | 9512 | bloat, deluded, flap, idle, mend, orphans, probes, retreat, siege, stuck, upgrade | 182,336 | Passed |
| Z11 | 1319059 | 9513 | bootstrap, detour, folders, interleave, migration, outcast, quarrel, revoke, skew, survivors, usurp | 252,977 | Passed |
| Z12 | 297e008 | 9514 | bulk, diameter, fright, kafka, mildew, overdue, queue, rewind, snapshot, sweep, vanish | 412,272 | Passed |
| Z13 | 297e008 | 9531 | bare, crush | 369,976 | Passed |
| Z14 | 297e008 | 9532 | stopwatch | 39,480 | Passed |
| Z15 | 297e008 | 9515 | bucket | 202,192 | Passed |
| Z16 | 297e008 | 9516 | reboot, relapse | 44,196 | **Failed** `majority` in each, and nothing else. Both are known issues |
| Z17 | 297e008 | 9501 | `-changes 1 -from 2` | 304,246 | Passed |
| Z18 | 297e008 | 9502 | `-upgrades 120` | 366,357 | Passed |
| Z19 | 1319059 | 9541 | kafka, salvage, diverge, quorum | 58,986 | Passed |
| Z20 | 1319059 | 9542 | archive | 59,778 | Passed |
| Z21 | 601605b | 9543 | diverge, quorum, resolve, quarrel | 22,778 | Passed |
| Z22 | 297e008 | 9517 | Lanterna, on the release build, and then a restore | 57,818 | Passed |
| Z23 | 297e008 | 9517 | Lanterna, with clocks that jumped by 165 days in all | 150,135 | Passed, after a step by hand: see below |

**In Z3, six observers raised no alarm, because their fault never came.** canopy spoils them just after an activation, and the fault waits for the next write. They stood before the activation, presumably still compiling, and then gave up that state for a snapshot.
Their logs show three skipping ahead from index 113,678, where the version began at 113,685, and three from 175,763, where it began at 175,766. No digest differed. The episode should wait until they run the new version, and is unchanged. So this run did not show that an observer deep in a tree raises that alarm.
One of its six upgrades was also refused, with nothing changed, since no voter had compiled the module within a minute. The other five took 25 to 43 s to activate, as 26 replicas shared four cores. That cause is inferred: there was no time for a run on more cores.

**Z22 and Z23** used the model of Y16, brought up to date from RULES.md alone. It caught five planted violations in each record.
In Z23 the checker's script spent its tries at one upgrade while all seven voters were down, and its next upgrade then waited for that version, as documented. The tester sent the missing one by hand, and the run went on.

The broken promises are 8, 11, 22, 23, 25, 27, 30, 33, 34, 40, 45, 48, 53, 57, 59, 64, 69, 71, 72, 75, 79, 86 and 87. They were assigned by reading the README's known issues, and no run above but Z16 shows one.
Only these rows differ from [the table below](#the-verdicts-after-the-fixes-of-d98291b). Every test that it names is still open.

| | Verdict |
|--:|---|
| 23, 34 | **Open,** now also by `TestLateUsageWithNoGrantLeavesAnOvertakenReportItsCover`, `TestACrossedGrantLeavesTheOtherItsTerms` and `TestRunningServicesOutlastTheExtraRoom` |
| 24, 83 | Held: Z22, Z23. Not for the modules of `from110` |
| 25 | **Open,** now also by `late-packet-voids-a-witness.txt` |
| 29 | Held: Z18 |
| 35 | Held. It counted as broken at 04cf7de, until [the salvaged feed was fixed](bugs/salvage-feed-leaves-a-hole-after-the-archive.md) |
| 38 | Held, since the calls run once and the counts are exact. But answers can be lost: `TestAFileGetsEveryAnswerThoughItsConnectionBreaks` |
| 57 | **Open,** now also by `TestEveryFailureOfASequenceCountsAgainstAProbation` |
| 59 | **Open,** now at level 3 too: `TestAScheduleWaitsForNoVote`, `TestAScheduleWaitsForNoMigration` |
| 71, 86 | **Newly open:** `resolve-overtaken-looks-final.txt`, `resolve-overtaken-is-served.txt`. The second also breaks 8 and 30, now at level 3 too |
| 79 | **Open,** now also by `TestAWriteOfAnySizeIsDeliveredWhole` ([since fixed](bugs/kafka-shortens-a-large-write.md)) and `TestKeptResultsAreConfirmedOnceTheLogIsTrimmed` |
| 82 | Held, for revocations too: Z22 |

## The check at 04cf7de

**66 promises held, 22 are broken with an open test, and one was not checked (20).** These runs found no new bug in the system, and one in the audit.
They are not the whole audit: 129 of its 141 episodes ended in a checked history. The audit checked 3,086,739 commands, and a second checker 109,308 under Lanterna's rules.
There was no time or memory for bare, bucket, canopy, crush, late, multiplex, race, reboot, relapse, squall, stopwatch, wreck. The counts leave out what other testers found at this commit.

The audit ran at 300 commands a second on 2,000 accounts. Through Y5, three or four clusters shared eight cores, which made them two to three times as slow. From Y6 on, two ran at a time, on four cores each.
All but Y1, Y14, Y15 and the profiles had `GOGC=100`, to save memory.

| | Seed | Episodes | Commands | Result |
|---|--:|---|--:|---|
| Y1 | 9403 | abandon, bystanders, diverge, gamble, laggard, misuse, overload, quorum, rollback, snatch, taint, void | 257,154 | Passed |
| Y2 | 9404 | ambiguity, cancel, downgrade, garble, lapse, mixup, parents, quotas, rolling, spy, tangle, vouch | 149,796 | Passed |
| Y3 | 9405 | amnesia, canopy, duel, ghosts, late, multiplex, partition, race, rot, squall, wreck |  | Stopped in canopy, to free memory. No violation until then, and no history checked |
| Y4 | 9406 | archive, collide, eavesdrop, grants, launder, namesake, pause, rehearse, rotate, staging, treacle | 289,527 | Passed |
| Y5 | 9407 | backup, cramped, echo, handover, leap, neighbours, perjury, relay, salvage, stammer, triangle | 365,809 | **Failed** `restored history`, by a fault of the audit: see below. Its history passed |
| Y6 | 9408 | batch, crash, encore, haste, lifetime, noreturn, phantom, relays, schedule, standby, tumult | 241,189 | Passed |
| Y7 | 9409 | behind, crowd, excusal, heartbeat, limp, oldhost, plant, resolve, shed, stepback, twins | 141,265 | Passed |
| Y8 | 9410 | bitflip, damage, feeder, hoard, linchpin, oldmajority, premature, restarts, sickdisk, stranded, unsweep | 122,071 | Passed |
| Y9 | 9411 | blackout, dawdle, figurehead, hostile, margin, oldobserver, probation, retire, sidedoor, strangers, unwind | 253,896 | Passed |
| Y10 | 9412 | bloat, deluded, flap, idle, mend, orphans, probes, retreat, siege, stuck, upgrade | 221,305 | Passed |
| Y11 | 9413 | bootstrap, detour, folders, interleave, migration, outcast, quarrel, revoke, skew, survivors, usurp | 193,564 | Passed |
| Y12 | 9414 | bulk, diameter, fright, kafka, mildew, overdue, queue, rewind, snapshot, sweep, vanish | 254,958 | Passed |
| Y13 | 9405 | amnesia, duel, ghosts, partition, rot, thirds | 32,315 | Passed |
| Y14 | 9401 | `-changes 1 -from 2` | 277,900 | Passed |
| Y15 | 9402 | `-upgrades 120` | 285,990 | Passed |
| Y16 | 9421 | Lanterna, on the release build, and then a restore | 74,855 | Passed |
| Y17 | 9422 | Lanterna, with clocks that jumped by 29 days in all | 34,453 | Passed |

**Y5** took its last backup before perjury's overrides. The check of the restored cluster keeps only the commands up to the backup, and none of those was answered during an override. So it first met the new name in a later resend, and blamed that.
That resend went to the original cluster, before the restore began, and passed the same check as part of the whole history. Any run with an override after its last backup can fail so.

**Y16 and Y17** used a new model, written from RULES.md alone, with the pools of cover. It is not in the repository. Twelve HTTP callers used every method on seven voters, from v1 to v5, with a rollback and a bad variant.
Meanwhile voters were killed, stopped, paused, wiped and robbed of their witnesses, and all seven lost power six times. No link was cut. Every answer, the feed and the exported balances agreed with the model, and the checker caught five planted violations in each record.

**The failure of `-upgrades 30` in X2 was the check's fault, and no leak.** Three idle voters took 72 upgrades, and one was profiled after forced collections. Its live heap rose from 35 MiB to 66 at the 42nd, and then stayed between 56 and 73.
Nearly all of the rise was entries that it had received, which stop growing at 35 to 41 MB. That fits the log's cache of 32 MiB, and the collector lets the heap grow to four times its live size.
Outside the heap, memory rose by about 0.7 MiB an upgrade, or one packed module. In Y15, memory rose by 214 MiB from the first tenth to the third, and by 0.9 MiB an upgrade over the last four tenths.
The check allows only a tenth of the run for warming up, so it needs about 120 upgrades or more. It [now warms up for longer](changed-tests.md#two-checks-of-the-audit).

Only these verdicts differ from [the table below](#the-verdicts-after-the-fixes-of-d98291b). A promise whose episodes did not run here keeps its verdict from there, as 65 does.

| | Verdict |
|--:|---|
| 20 | Still not checked: it needs many machines |
| 24 | Held: Y16, Y17. In them, 452 draws met a grant of an earlier layout, and 2,523 requests a session of one. Not for the modules of `from110` |
| 29 | Held: Y15. X2 is explained above |
| 82 | Held, now for revocations too: Y16 |
| 83 | Held: Y16, Y17. Not for the modules of `from110` |

## The check after the fixes of d98291b

**64 promises held, 22 are open, and three were not checked (20, 24, 83).** *Open* means that a test which is expected to fail shows a breach, though often only below level 3 or with a stolen key.
Other testers had broken twelve at d98291b. By the journal, those breaches of 25, 30, 36, 38, 54, 78 and 81 are fixed, those of 45 and 59 are fixed at level 3, those of 35 and 79 are fixed except after a salvage, and that of 57 is open.
The audit found no new bug in the system, in 950,200 commands. It has no episode for those breaches, and their reproductions were not repeated here, so it shows only that the fixes broke nothing that it sees.

### The runs after the fixes of d98291b

Two ran at a time, on four cores each, at 300 commands a second on 2,000 accounts. But X5 had the usual 1,500 on 20,000, and X11 has a load of its own. Each took a recent commit, so no one commit had them all, and X3 came before the last fixes to the archiver.

| | Commit | Seed | Episodes | Commands | Result |
|---|---|--:|---|--:|---|
| X1 | 1ec326b | 9301 | `-changes 1 -from 2`: apprentice, decay, detour, gamble, interregnum, levels, quarrel, reshape | 113,480 | Passed |
| X2 | 1ec326b | 9302 | `-upgrades 30` | 48,603 | **Failed** `level`: see below. Its history passed |
| X3 | 1ec326b | 9303 | archive, backup, batch, bucket, kafka, quotas, salvage, vouch | 323,761 | Passed, and so did its restored cluster |
| X4 | 24fd844 | 9304 | ambiguity, cancel, lifetime, mend, misuse, probation, rollback, schedule, stepback, stuck | 118,344 | Passed |
| X5 | 24fd844 | 9305 | blackout, crash, partition, pause, thirds | 118,691 | Passed |
| X6 | 1ec326b | 9302 | `-upgrades 120` | 127,208 | Passed |
| X7 | 24fd844 | 9307 | lapse, noreturn, overdue, survivors | 28,571 | Passed |
| X8 | 8762351 | 9308 | diameter | 4,984 | Passed |
| X9 | 8762351 | 9309 | squall | 4,956 | Passed |
| X10 | 8762351 | 9310 | archive, salvage | 49,842 | Passed |
| X11 | 8762351 | 9311 | Lanterna | 11,760 | **Failed** against a model of the earlier rules: see below |

In X2, a replica's memory rose from 335 MiB at the 6th upgrade to 507 at the 30th, where the check allows 491. The run was too short for that check, which takes only its first tenth for warming up, and is documented with 300 upgrades.
X6 had the same seed, to tell warming up from a leak. Memory rose alike, to 508 MiB at the 36th, and from there by 1.5 MiB an upgrade, which is one module's size, [as before](retained-modules.md).
The likely cause is the log's cache of 32 MiB, which some twenty modules fill, on a heap that may be four times its live size. That is inferred, with no profile. The check is unchanged.

X11 used the second checker's model of Lanterna as it was at d98291b, before the rules had [pools of cover](pools-of-cover.md). It differed in 2,269 answers and 73 records, of 52 accounts, and no other check failed.
Each account first differed at or after a `credit_control` call, and the first difference of all was a loan that the rules no longer kept. That fits the change, but could hide a bug. There was no time to update the model.

### The verdicts after the fixes of d98291b

Each row names its episodes, with the latest run that had them. A W is a run [at d98291b](#the-check-at-d98291b), before the fixes.
The last two columns were assigned by reading, each to the promise that it touches most directly. A bug is fixed unless the README's known issues still have it. Some of those, such as a mistyped revocation, break none of the 89.

| | Verdict | Tests that are expected to fail | Bugs recorded since 22f8ae3 |
|--:|---|---|---|
| 1 | Held: gamble (X1); blackout, crash (X5); amnesia (W6); sickdisk (W7) |  | [learner-forges-a-voters-parcels](bugs/learner-forges-a-voters-parcels.md) |
| 2 | Held: every run |  |  |
| 3 | Held: every run; probes (W7) |  | [describe-by-number-needs-no-majority](bugs/describe-by-number-needs-no-majority.md) |
| 4 | Held: partition, pause, thirds (X5); laggard (W5) |  | [describe-by-number-needs-no-majority](bugs/describe-by-number-needs-no-majority.md) |
| 5 | Held: every run |  |  |
| 6 | Held: every run |  |  |
| 7 | Held: every run |  |  |
| 8 | **Open.** Held: every run | `twin-histories-at-level-2.txt` |  |
| 9 | Held: every run |  |  |
| 10 | Held: stuck (X4); overload (W10) |  |  |
| 11 | **Open.** Held: every run | `TestOneCallConvertsNoMoreThanASweepStep` |  |
| 12 | Held: stuck (X4); migration, sweep (W2) |  |  |
| 13 | Held: probation (X4); behind (W7). Far less than 2 million behind |  |  |
| 14 | Held: backup (X3); migration (W2) |  |  |
| 15 | Held: diverge, quorum (W6); rot (W8) |  |  |
| 16 | Held: oldmajority (W9); oldhost (W10) |  |  |
| 17 | Held: every run. One processor |  |  |
| 18 | Held: hostile (W5) |  |  |
| 19 | Held: rewind (W5); behind (W7) |  |  |
| 20 | Not checked: it needs many machines |  |  |
| 21 | Held: `go build` makes it |  |  |
| 22 | **Open.** Held: every run; lifetime (X4); overdue (X7) | `TestACopyGetsTheFirstAnswerWhateverTheOtherGatewayKeeps` | [empty-key-is-no-key](bugs/empty-key-is-no-key.md) |
| 23 | **Open.** Held: every run | `TestAGrantOfRelease110KeepsItsPrice`, `TestAKilobyteThatIsReportedInPiecesStaysCovered`, `TestAHiddenOvershootLeavesItsNeighbourCovered`, `TestAServiceInTwoJointGrantsLeavesTheLaterOneCovered`, `TestTheEarlierGatewayKeepsTwoServicesOfAGroupApart` | [grants-lose-cover-across-upgrade](bugs/grants-lose-cover-across-upgrade.md), [an-overshoot-lets-a-top-up-be-granted-twice](bugs/an-overshoot-lets-a-top-up-be-granted-twice.md), [joined-usage-with-no-grant-lets-money-be-granted-twice](bugs/joined-usage-with-no-grant-lets-money-be-granted-twice.md) |
| 24 | Not checked: X11 had an outdated model. It held in W14 |  | [grants-lose-cover-across-upgrade](bugs/grants-lose-cover-across-upgrade.md) |
| 25 | **Open.** Held: treacle (W2); tangle (W4); vanish (W6); figurehead, restarts (W10) | `four-connected-after-a-reboot.txt`, `excused-voter-returns-as-the-fourth.txt`, `TestEverySaveSyncsTheLogOnce`, `TestALostOrderDoesNotStopAVoterThatMissedTheOverride`, `TestALearnersKeyCannotLeadAnEmptyDiskOfTwoVoters` | [last-term-through-an-empty-disk](bugs/last-term-through-an-empty-disk.md), [learner-deposes-every-leader](bugs/learner-deposes-every-leader.md), [learners-last-term-crashes-voters-for-good](bugs/learners-last-term-crashes-voters-for-good.md), [learners-level-byte-halts-every-voter](bugs/learners-level-byte-halts-every-voter.md), [observer-addresses-break-every-handshake](bugs/observer-addresses-break-every-handshake.md), [revoked-signer-stops-a-majority](bugs/revoked-signer-stops-a-majority.md), [reused-address-keeps-a-majority-apart](bugs/reused-address-keeps-a-majority-apart.md) |
| 26 | Held: stuck (X4); migration (W2); idle (W7) |  |  |
| 27 | **Open.** Held: stuck (X4); hostile (W5); staging (W8) | `TestAnUpgradeKeepsNoFailedConversionAtLevel2` | [corrected-rules-keep-the-bad-conversion](bugs/corrected-rules-keep-the-bad-conversion.md) |
| 28 | Held: damage (W1); relay (W2); ghosts (W5); amnesia (W6) |  |  |
| 29 | Held: X6, for 120 upgrades. X2 failed: see above |  |  |
| 30 | **Open.** Held: wreck (W4); bitflip, perjury (W6); haste (W8) | As 8 | [moved-disk-from-1.1.0-needs-no-force](bugs/moved-disk-from-1.1.0-needs-no-force.md), [vouch-and-salvage-miss-the-observers](bugs/vouch-and-salvage-miss-the-observers.md), [second-vouch-passes-over-an-observer](bugs/second-vouch-passes-over-an-observer.md), [salvage-understates-the-loss](bugs/salvage-understates-the-loss.md) |
| 31 | Held: overload (W10); bare, crush (W12) |  | [pace-debt-locks-a-name-out](bugs/pace-debt-locks-a-name-out.md) |
| 32 | Held: X1 |  |  |
| 33 | **Open.** Held: grants (W5); revoke, usurp (W7); outcast (W9) | `TestARevokedNameGetsNothingFromAReplicaThatReachesNobody`, `TestARevokedOperatorsKeyCannotPromoteALearner`, `TestALearnersKeyHasNoOperatorsRightsAtLevel2`, and the other known issues of stolen keys | [halted-observer-serves-revoked-names](bugs/halted-observer-serves-revoked-names.md), [learner-proposes-any-batch](bugs/learner-proposes-any-batch.md), [paused-observer-renews-its-lease](bugs/paused-observer-renews-its-lease.md), [revoke-does-not-wait-for-a-cut-off-observer](bugs/revoke-does-not-wait-for-a-cut-off-observer.md) |
| 34 | **Open.** Held: diameter (X8); squall (X9) | As 23, and the other known issues of Diameter | [a-loan-bills-a-bundle-in-money](bugs/a-loan-bills-a-bundle-in-money.md), [dated-event-charged-twice](bugs/dated-event-charged-twice.md), [fast-clock-charges-twice-across-upgrade](bugs/fast-clock-charges-twice-across-upgrade.md), [joint-report-takes-an-overtaken-reports-cover](bugs/joint-report-takes-an-overtaken-reports-cover.md), [mixed-gateways-bill-a-bundle-in-money](bugs/mixed-gateways-bill-a-bundle-in-money.md), [service-releases-a-rating-groups-grant](bugs/service-releases-a-rating-groups-grant.md), [spent-grant-blocks-borrowing](bugs/spent-grant-blocks-borrowing.md), [stale-grant-bills-a-bundle-in-money](bugs/stale-grant-bills-a-bundle-in-money.md), [woken-gateway-grants-without-cover](bugs/woken-gateway-grants-without-cover.md), [an-overshoot-is-billed-on-a-neighbours-terms](bugs/an-overshoot-is-billed-on-a-neighbours-terms.md), [after-a-lost-request-an-overshoot-takes-its-neighbours-terms](bugs/after-a-lost-request-an-overshoot-takes-its-neighbours-terms.md), [margins-hold-paid-usage-after-the-termination](bugs/margins-hold-paid-usage-after-the-termination.md), [longest-request-runs-out-of-fuel](bugs/longest-request-runs-out-of-fuel.md), [pooled-session-gets-4010-in-the-upgrade](bugs/pooled-session-gets-4010-in-the-upgrade.md), [pooled-account-cuts-calls-in-the-upgrade](bugs/pooled-account-cuts-calls-in-the-upgrade.md), [joined-session-bills-on-another-groups-terms](bugs/joined-session-bills-on-another-groups-terms.md), [longest-request-still-runs-out-of-fuel](bugs/longest-request-still-runs-out-of-fuel.md), [an-overshoot-takes-an-overtaken-reports-cover](bugs/an-overshoot-takes-an-overtaken-reports-cover.md), [a-single-service-takes-another-singles-terms](bugs/a-single-service-takes-another-singles-terms.md), [a-service-within-its-grant-leaves-a-margin](bugs/a-service-within-its-grant-leaves-a-margin.md), [exchange-bills-a-bundled-grant-at-the-world-price](bugs/exchange-bills-a-bundled-grant-at-the-world-price.md), [old-gateway-gets-4010-beside-moved-rating-groups](bugs/old-gateway-gets-4010-beside-moved-rating-groups.md), [a-late-overshoot-takes-the-next-grants-terms](bugs/a-late-overshoot-takes-the-next-grants-terms.md) |
| 35 | Held: every run | | [kafka-delivers-another-historys-archive](bugs/kafka-delivers-another-historys-archive.md), [stop-while-loading-loses-the-feed](bugs/stop-while-loading-loses-the-feed.md), [archive-feed-ignores-until-now](bugs/archive-feed-ignores-until-now.md), [unnamed-reader-misses-a-restore](bugs/unnamed-reader-misses-a-restore.md), [salvaged-tail-reaches-no-reader](bugs/salvaged-tail-reaches-no-reader.md), [salvage-feed-leaves-a-hole-after-the-archive](bugs/salvage-feed-leaves-a-hole-after-the-archive.md) |
| 36 | Held: bucket (X3); archive (X10); mildew (W3) |  | [archiver-makes-a-needless-gap](bugs/archiver-makes-a-needless-gap.md), [restored-index-is-off-by-one](bugs/restored-index-is-off-by-one.md), [store-clock-jump-prunes-archive](bugs/store-clock-jump-prunes-archive.md), [one-404-makes-a-gap-in-the-archive](bugs/one-404-makes-a-gap-in-the-archive.md), [new-disk-keeps-no-log-for-an-archive](bugs/new-disk-keeps-no-log-for-an-archive.md), [second-archiver-breaks-the-chain-after-a-rewrite](bugs/second-archiver-breaks-the-chain-after-a-rewrite.md), [damaged-last-segment-stops-a-running-archiver](bugs/damaged-last-segment-stops-a-running-archiver.md), [killed-archiver-fills-its-disk](bugs/killed-archiver-fills-its-disk.md), [failing-archiver-deletes-the-others-snapshots](bugs/failing-archiver-deletes-the-others-snapshots.md), [own-abandoned-upload-blocks-every-snapshot](bugs/own-abandoned-upload-blocks-every-snapshot.md) |
| 37 | Held: quotas (X3); lifetime (X4); overdue (X7) |  |  |
| 38 | Held: batch (X3); sidedoor (W7) |  | [batch-stopped-by-its-credentials-runs-twice](bugs/batch-stopped-by-its-credentials-runs-twice.md), [batch-loses-large-answers](bugs/batch-loses-large-answers.md) |
| 39 | Held: levels (X1) |  |  |
| 40 | **Open.** Held: apprentice, decay, interregnum, reshape (X1) | `TestARemovedVotersKeyCannotLeadAnOldDisk`, `TestAVoterCanBeMovedAnyNumberOfTimes`, `TestAChangeOfVotersReachesTheCallersFolder`, `removed-voter-outlives-its-witnesses-at-level-2.txt` | [learners-word-on-terms-and-snapshots](bugs/learners-word-on-terms-and-snapshots.md), [move-of-the-only-voter-strands-the-archiver](bugs/move-of-the-only-voter-strands-the-archiver.md), [learner-waits-for-a-removed-voter](bugs/learner-waits-for-a-removed-voter.md), [move-says-that-nothing-was-changed](bugs/move-says-that-nothing-was-changed.md), [voters-change-overtakes-itself](bugs/voters-change-overtakes-itself.md), [next-change-planned-from-a-stale-list](bugs/next-change-planned-from-a-stale-list.md) |
| 41 | Held: levels (X1) |  | [raise-ignores-an-archive-known-by-hearsay](bugs/raise-ignores-an-archive-known-by-hearsay.md) |
| 42 | Held: every run |  |  |
| 43 | Held: every run |  |  |
| 44 | Held: detour (X1); laggard (W5) |  |  |
| 45 | **Open.** Held: misuse (X4) | `TestAResendIsKnownInAnySpellingAtLevel2` | [command-line-merges-names-and-keys](bugs/command-line-merges-names-and-keys.md), [protobuf-zero-makes-a-resend-id-reused](bugs/protobuf-zero-makes-a-resend-id-reused.md) |
| 46 | Held: grants (W5) |  |  |
| 47 | Held: misuse (X4) |  |  |
| 48 | **Open.** Held: lifetime (X4); skew (W3) | `TestKeptUntilCoversTheLongestLifetimesAtLevel2`, `TestAResendStatesWhatAnEarlierReleaseDid` |  |
| 49 | Held: every run |  |  |
| 50 | Held: every run |  | [command-line-merges-names-and-keys](bugs/command-line-merges-names-and-keys.md), [go-client-drops-embedded-pointers](bugs/go-client-drops-embedded-pointers.md) |
| 51 | Held: every run; limp (W1); shed, standby (W9) |  |  |
| 52 | Held: every run; skew (W3) |  |  |
| 53 | **Open.** Held: bloat, heartbeat (W1); siege (W6); hoard (W8); collide (W18) | `TestTheStateNeverOutgrowsItsMachines`, `TestOneBatchHoldsLittleOfALargeState` | [http1-headers-escape-the-budget](bugs/http1-headers-escape-the-budget.md), [slow-copy-fills-a-voters-disk](bugs/slow-copy-fills-a-voters-disk.md) |
| 54 | Held: quotas (X3) |  | [full-quota-refuses-reads](bugs/full-quota-refuses-reads.md) |
| 55 | Held: namesake, retreat (W2); twins (W8); race (W10) |  |  |
| 56 | Held: idle (W7); abandon (W8) |  |  |
| 57 | **Open.** Held: probation (X4); echo (W6); phantom (W10) | `TestRulesThatMadeAMethodReadOnlyAreRolledBack` | [rolled-back-repair-goes-on-converting](bugs/rolled-back-repair-goes-on-converting.md), [no-rollback-after-a-method-turns-read-only](bugs/no-rollback-after-a-method-turns-read-only.md) |
| 58 | Held: stepback (X4); retreat (W2); echo (W6) |  | [repair-cannot-be-rolled-back](bugs/repair-cannot-be-rolled-back.md) |
| 59 | **Open.** Held: schedule (X4); lapse (X7); crowd (W1) | `TestAScheduledRepairOutlastsItsMigrationAtLevel2` | [schedule-lapses-unannounced](bugs/schedule-lapses-unannounced.md), [schedule-lapses-needlessly](bugs/schedule-lapses-needlessly.md) |
| 60 | Held: mend, stuck (X4) |  |  |
| 61 | Held: rehearse (W2); fright (W3) |  |  |
| 62 | Held: every run |  |  |
| 63 | Held: retire (W4); hostile (W5) |  |  |
| 64 | **Open.** Held: gamble (X1); blackout (X5); restarts (W10) | `override-cut-short-loses-its-founder.txt` | [founder-gives-up-on-a-slow-disk](bugs/founder-gives-up-on-a-slow-disk.md), [given-up-era-stops-the-cluster-after-a-power-cut](bugs/given-up-era-stops-the-cluster-after-a-power-cut.md), [restarts-keep-the-log-for-ever](bugs/restarts-keep-the-log-for-ever.md) |
| 65 | Held: stopwatch (W13) |  |  |
| 66 | Held: handover (W10) |  |  |
| 67 | Held: damage (W1); dawdle (W4); snatch (W8); bare (W12) |  | [open-files-still-halt-a-new-voter](bugs/open-files-still-halt-a-new-voter.md) |
| 68 | Held: diverge (W6); rot, taint (W8) |  | [spoilt-memory-reaches-lookup-and-feed](bugs/spoilt-memory-reaches-lookup-and-feed.md) |
| 69 | **Open.** Held: every run | `founder-is-cut-off-and-restarts.txt`, `founder-returns-while-a-voter-is-away.txt`, `founder-returns-after-a-removal.txt` | [proven-founder-renames-the-history](bugs/proven-founder-renames-the-history.md), [proven-founders-first-request-still-renames](bugs/proven-founders-first-request-still-renames.md) |
| 70 | Held: encore (W5); bitflip, perjury (W6) |  | [lost-list-is-wrong-for-keys](bugs/lost-list-is-wrong-for-keys.md), [lost-gives-a-refused-copys-index](bugs/lost-gives-a-refused-copys-index.md) |
| 71 | Held: quarrel (X1); resolve (W9) |  |  |
| 72 | **Open.** Held: every run; linchpin (W5); probes (W7); margin (W10) | `TestAReaderOfBackupsCannotInventAnArchive`, `TestTheWaitOfRelease1SeesANewerVoter` | [brief-status-reads-as-level-0](bugs/brief-status-reads-as-level-0.md), [lost-raise-cannot-be-repeated](bugs/lost-raise-cannot-be-repeated.md), [rejoin-keeps-a-lost-revocation](bugs/rejoin-keeps-a-lost-revocation.md), [retired-archive-returns-through-a-learner](bugs/retired-archive-returns-through-a-learner.md) |
| 73 | Held: bootstrap (W9) |  |  |
| 74 | Held: rotate (W5) |  | [reissued-voter-loses-its-promotion](bugs/reissued-voter-loses-its-promotion.md), [rotation-trusts-a-stale-list](bugs/rotation-trusts-a-stale-list.md) |
| 75 | **Open.** Held: every run; canopy (W3); orphans (W9) | `TestAnObserverThatKnowsAnothersBootCannotFailItsCalls` |  |
| 76 | Held: spy (W8); relays (W10) |  |  |
| 77 | Held: detour (X1) |  |  |
| 78 | Held: every run |  | [halted-replica-lets-kafka-cross-an-override](bugs/halted-replica-lets-kafka-cross-an-override.md), [first-lost-command-is-not-the-fork](bugs/first-lost-command-is-not-the-fork.md) |
| 79 | **Open.** Held: kafka (X3). The broker is a stand-in | `TestOrderRisesAcrossAnOverrideWithASlowClock` | [kafka-cannot-catch-up-across-an-override](bugs/kafka-cannot-catch-up-across-an-override.md), [kafka-cannot-catch-up-after-a-lossy-override](bugs/kafka-cannot-catch-up-after-a-lossy-override.md), [kafka-panics-while-filling-from-the-archive](bugs/kafka-panics-while-filling-from-the-archive.md), [kafka-skips-its-backlog-after-a-restore](bugs/kafka-skips-its-backlog-after-a-restore.md), [kafka-added-partitions-drop-charges](bugs/kafka-added-partitions-drop-charges.md), [slow-clock-lowers-kafka-order](bugs/slow-clock-lowers-kafka-order.md) |
| 80 | Held: backup (X3); salvage (X10) |  | [salvage-prefers-an-abandoned-history](bugs/salvage-prefers-an-abandoned-history.md) |
| 81 | Held: bucket (X3); mildew (W3) |  | [before-version-activates-the-version](bugs/before-version-activates-the-version.md), [padded-index-is-read-as-octal](bugs/padded-index-is-read-as-octal.md), [rewritten-last-segment-makes-a-gap](bugs/rewritten-last-segment-makes-a-gap.md) |
| 82 | Held: backup (X3). Not for revocations |  |  |
| 83 | Not checked: as 24 |  |  |
| 84 | Held: diameter (X8); squall (X9) |  | [a-loan-piles-up-reservations-until-4010](bugs/a-loan-piles-up-reservations-until-4010.md), [overtaken-report-gets-2001-uncharged](bugs/overtaken-report-gets-2001-uncharged.md), [undated-event-makes-a-backlog-free](bugs/undated-event-makes-a-backlog-free.md) |
| 85 | Held: vouch (X3); survivors (X7) |  |  |
| 86 | Held: rot, taint (W8) |  |  |
| 87 | **Open.** Held: noreturn (X7); queue (W8) | `TestARepairConvertsNothingUnwanted` | [repair-unpauses-the-sweep](bugs/repair-unpauses-the-sweep.md), [accepted-conversion-is-suspect-again](bugs/accepted-conversion-is-suspect-again.md) |
| 88 | Held: duel (W9) |  |  |
| 89 | Held: skew (W3); probes (W7) |  |  |

## The check at d98291b

The audit found no new bug in the system, in 2,655,224 commands. Other testers broke promises 25, 30, 35, 36, 38, 45, 54, 57, 59, 78, 79 and 81 at this commit. The verdicts above replace its own.

All runs had the replicas of d98291b. Two ran at a time, on four cores each, at 300 commands a second on 2,000 accounts. But bare and crush had the usual 1,500 on 20,000.
They had all 137 episodes. There was no time for `-changes`, `-upgrades`, reboot or relapse.

| | Seed | Episodes | Commands | Result |
|---|--:|---|--:|---|
| W1 | 9101 | bloat, crowd, damage, heartbeat, lapse, limp | 49,097 | Passed |
| W2 | 9102 | migration, namesake, rehearse, relay, retreat, sweep, treacle | 136,410 | Passed |
| W3 | 9103 | bucket, canopy, fright, mildew, skew | 365,627 | Passed |
| W4 | 9104 | blackout, dawdle, downgrade, eavesdrop, flap, mend, pause, plant, quotas, retire, rolling, survivors, tangle, thirds, upgrade, vouch, wreck | 129,962 | Passed |
| W5 | 9105 | archive, bystanders, encore, ghosts, grants, hostile, laggard, launder, linchpin, overdue, quarrel, rewind, rotate, schedule, squall, stammer, strangers | 170,224 | **Failed** `archive`, by a fault of the audit: see below. Its history passed |
| W6 | 9106 | amnesia, bitflip, bulk, diverge, echo, mixup, neighbours, noreturn, oldobserver, parents, perjury, quorum, siege, snapshot, stuck, triangle, vanish | 161,300 | Passed |
| W7 | 9107 | behind, cancel, cramped, detour, feeder, gamble, idle, late, multiplex, probes, revoke, salvage, sickdisk, sidedoor, stepback, tumult, usurp | 374,989 | Passed |
| W8 | 9108 | abandon, excusal, haste, hoard, interleave, partition, premature, queue, rot, snatch, spy, staging, taint, twins, unsweep, unwind, void | 248,111 | Passed |
| W9 | 9109 | ambiguity, batch, bootstrap, collide, crash, deluded, duel, folders, kafka, leap, lifetime, oldmajority, orphans, outcast, resolve, shed, standby, stranded | 378,771 | **Failed** `keys` in collide, by a fault of the audit: see below. Its history passed |
| W10 | 9105 | archive, backup, diameter, figurehead, garble, handover, margin, misuse, oldhost, overload, phantom, probation, race, relays, restarts, rollback, vouch | 330,317 | Passed |
| W12 | 9112 | bare, crush | 255,112 | Passed |
| W13 | 9113 | stopwatch | 37,222 | Passed |
| W14 | 9114 | Lanterna | 13,055 | Passed |
| W18 | 9118 | collide | 5,027 | Passed |

In W5, encore's override came before archive, which then read the archive's feed without naming a history. Since c7a5884 that is refused, [as documented](../docs/archive.md#old-stretches-of-the-feed).
From W7 on, the audit names the history in that case only. W10 had an override before archive on purpose.

In W9, exactly 400 of collide's 1,024 calls were answered. That is how many keys of one hash can be stored, and the episode took the `key_collides` of the rest for no answer. It now allows just that. The codes were not recorded, so that cause is inferred. No guess fitted in the three rounds of W18, so the new branch has not run.

W14 is the second checker of [Lanterna](#runs-of-lanternas-rules), with clocks that jump by days, and its model brought up to the present RULES.md. It caught all five violations that were planted in that record.

## The check after the fixes of 22f8ae3

It ran 77 of the 137 episodes, and showed no violation in 1,783,004 commands. The verdicts above replace its own.
Each run took the newest commit, so no one commit had every episode, and only the runs from R9 on had the change to overrides in e86de2d. Two at a time shared six cores, at 300 commands a second on 2,000 accounts. But bare and crush had the cores to themselves, at the usual 1,500 on 20,000.
A run with a time limit is listed with the episodes that it reached. None was repeated or stopped.

| | Commit | Seed | Episodes | Commands | Result |
|---|---|--:|---|--:|---|
| R1 | aca327a | 8101 | `-changes 1 -from 2`: apprentice, decay, detour, gamble, interregnum, levels, quarrel, reshape | 154,035 | Passed |
| R2 | aca327a | 8102 | bitflip, echo, encore, haste, mend, noreturn, outcast, perjury, probation, revoke, rotate, spy, stuck, survivors, vouch, wreck | 234,692 | Passed |
| R3 | 5f0efd2 | 8103 | archive, cramped, dawdle, diameter, hoard, interleave, kafka, overload, rot, siege, taint | 243,539 | Passed |
| R4 | 240f4ca | 8104 | bystanders, deluded, excusal, launder, queue, rollback, stepback, tumult, void | 71,033 | Passed |
| R5 | 64a42be | 8105 | bare, crush | 310,178 | Passed |
| R6 | 090603d | 8108 | duel, eavesdrop, ghosts, sidedoor, snapshot, stranded, usurp | 151,769 | Passed |
| R7 | 090603d | 8106 | `-changes 3 -from 2`: apprentice, decay, detour, gamble, haunt, interregnum, levels, quarrel, reshape | 143,995 | Passed |
| R8 | 090603d | 8107 | batch, behind, bulk, cancel, figurehead, flap, folders, garble, idle, leap, mixup, multiplex, neighbours, oldmajority, premature, quorum, rewind, rolling, sickdisk, snatch, standby, strangers, tangle, triangle, twins, unsweep | 417,470 | Passed |
| R9 | e86de2d | 8109 | diameter, downgrade, stammer, upgrade | 36,213 | Passed |
| R10 | 61ea26c | 8110 | encore, haste, survivors, vouch | 20,080 | Passed |

bare and crush left promises 31 and 67 undecided at 22f8ae3. Now the first newcomer answered within 12 s in bare, where the limit is 45 s. In crush, the eight heavy clients got 8,866 to 12,520 answers each, and waits were 6 ms before and 11 ms after.
So both hold on idle cores. That does not explain why admission refused so little on crowded ones ([finding 3](#findings)), which was not tried again.

## The check at 22f8ae3

**81 promises held in these records, 1 is broken, 2 held but for one undecided episode, and 5 were not checked.** The runs found no new bug in the system, and two in [the audit](../internal/proof/audit/README.md).
Only 75 of the audit's 141 episodes ended in a checked history: up to four clusters shared six cores, which was a mistake. Alone on them, a cluster upgraded about ten times as fast. The load was 100 to 300 commands a second, where 1,500 is usual.

### Runs of the audit

All ran the replicas of 22f8ae3. Those from seed 7102 through T6 lowered `GOGC`, to save memory. From S1 on, the audit had the fix of finding 1, and from T4 on that of finding 2.

| | Seed | Episodes | Commands | Result |
|---|--:|---|--:|---|
| | 7101 | Four parts at once | | Stopped after three minutes and 19 episodes begun, since they took 16 GB. No violation until then, and no history checked |
| | 7102 | Three parts of twelve | | **Failed** `parted` in perjury: finding 1. **Failed** `door` in canopy: finding 4. Stopped, with no history checked |
| S1 | 7103 | abandon, detour, diverge, encore, fright, haste, phantom, probes, restarts, schedule, unwind, wreck | 181,222 | Passed |
| S2 | 7103 | bootstrap, collide, echo, feeder, oldobserver, orphans, resolve, rotate, skew, staging, survivors, vouch | 294,050 | Passed |
| S3 | 7103 | bare, canopy, late, mildew, oldhost, parents, partition, probation, sidedoor, spy, stuck, thirds | 502,881 | **Failed** `recovery` in bare: finding 3. Its history passed |
| | 7103 | sweep, archive, kafka | | Stopped as kafka began, to free memory. No violation until then, and no history checked |
| T1 | 7104 | gamble, perjury, quarrel, squall, taint | 38,049 | Passed |
| T2 | 7104 | ambiguity, crash, duel, eavesdrop, grants, interleave, laggard, lifetime, linchpin, misuse, overdue, pause, plant, quotas, relays, revoke, vanish | 103,342 | Passed |
| T3 | 7105 | amnesia, backup, blackout, crush, hostile, margin, outcast, retire | 77,840 | Passed, and so did its restored cluster |
| T4 | 7106 | bucket | 45,546 | Passed |
| T5 | 7106 | reboot, relapse, taint | 20,799 | **Failed** `majority` in reboot and relapse, which are known issues. Its history passed |
| T6 | 7106 | `-upgrades 30` | 22,297 | Passed, and so did its restored cluster. Memory grew from 186 to 253 MiB, while 36 MiB of modules were added |
| T7 | 7107 | stopwatch, alone on the cores at 300 commands a second | 34,065 | Passed. The longest silence was 816 ms, for a cut link. The other five were 44 to 295 ms |
| T8 | 7103 | bare and handover, alone on the cores | 164,449 | Passed. It was run to trace finding 3, and does not undo that failure |
| | 7108 | kafka, race, salvage, shed | | The audit itself panicked in salvage, which needs `-accounts 2000` or more |
| T9 | 7108 | The same, with 2,000 accounts | 84,967 | Passed |

### Runs of Lanterna's rules

The audit has rules of its own, so a second checker ran Lanterna's, from v1 to v5, with a model that was newly written from RULES.md alone. It is not in the repository.
Seven voters of the release build each had a network and a `/dev/shm` of their own. Sixteen HTTP callers used every method, with sessions whose requests were skipped, repeated and reordered.
Meanwhile voters were killed, stopped, paused, wiped, robbed of their witnesses, and cut off in one direction or both.

| | Commands | What else it did | Result |
|---|--:|---|---|
| L1 | 57,328 | Read the feed from an archive, exported by time, restored a backup with a schedule and a revocation, and tried `vouch` with a blank fourth disk | Passed. The checker at first missed a record in an export, which its own recorder had left out |
| L2 | 19,458 | The same, with a migration of 200,124 records that was paused before the backup | Passed |
| L3 | | As L4 | Stopped after a minute, to free memory |
| L4 | 15,250 | Moved all clocks ahead by up to twelve days at a time, in the build that skew uses, and ended on v5. So 186 bundles and 896 reservations were found expired | Passed |

It caught all seven violations that were planted in L2's record: a lost write, a double write, a stale index, a wrong version, an answer from a minority, a wrong look-up and a wrong export.

### The episodes of 228b29c can fail

Each bug was planted in a copy of 22f8ae3. Most runs were stopped once they had failed.

| Episode | Planted bug | Caught by |
|---|---|---|
| mildew | `verify` ignores a damaged file | `verify`, for a flipped bit and a cut |
| mildew | A restore ends in silence at a flaw | Not caught in the half of the episode that ran. A later snapshot led past each flaw |
| sidedoor | `rulebook feed` drops a line in a thousand, and a sequence runs a call again | `feed`; `batch`, `once` and `replay` |
| taint | Snapshots and their readers check no sums | **Not caught:** finding 2. Then `export`, in three of the four rounds that flip a bit. A first try had no load, and failed `alarm` |
| fright | A changed total does not block | `rehearsal`. A first try passed, since the plant was in the Go client, which the audit had taken from the sound tree |
| squall | Each gateway has keys of its own | `diameter` |
| skew | The leader logs its own clock | `retryable`, since deadlines passed |
| skew | A wrong clock raises no alarm | `skew` |
| stopwatch | A follower waits 1.5 s before it calls an election | `failover`, at 1.3 s on busy cores |
| quarrel | `resolve` reports success, and does nothing | `resolve` |
| quarrel | Attestations count whatever their hash | **Not caught** in 3,800 commands. Both disputes were still noticed, and resolved |
| gamble | A shorter log may found a history, and voters attest before they sync | **Not caught** in 12,601 commands. So a pass of gamble is weak evidence |

Nothing was planted for canopy or bucket, nor one that the check `clock` was the first to catch.

### Findings

1. **The audit could not see the status of a halted replica.** It asked as a caller, and since 382b133 a replica that has not served for 10 s answers only operators and monitors. So perjury failed although all eight replicas had halted as they should,
   and the checks of statuses skipped every such replica. It now asks as the operator.
2. **taint could not see the damage that it dealt.** `flip_bit` spoils a record's last byte, which lies in its notes, and the check of an export ignored those. It now reads them.
   Also, a `-rate` below 100 sent no load at all, and is now refused.
3. **bare failed once, and that is not fully explained.** Two of the three newcomers logged `serving` within 38 s, where the limit is 45 s. But for the next 9 s no member answered within its caller's timeout.
   The log ran about 300 commands a second with 3,000 outstanding, on cores that three other clusters used too. Only 8 of some 5,000 attempts were refused as `overloaded`, although admission should allow about 300 ms of waiting. Alone on the cores, with a smaller state, it passed (T8).
4. **canopy failed once for want of cores.** Its 14 new observers took up to 65 s to load a snapshot, against a limit of 45 s. We infer that they were compiling the rules, which runs at a lower priority than the other clusters' work.
   Later runs gave all their processes a still lower priority, and canopy passed in S3.

### Verdicts

*Every run* means a check of the whole history, which needs no episode of its own.

| | Verdict | Limits of the check |
|--:|---|---|
| 1 | Held: gamble (T1); crash, plant (T2); blackout, amnesia (T3); wreck (S1); L1, L2 |  |
| 2 | Held: every run |  |
| 3 | Held: every run; probes (S1). `record` in L1, L2 and L4 | `Position` only through the counts of a file of calls |
| 4 | Held: partition, thirds, canopy (S3); laggard, pause (T2); orphans (S2); L1, L2 |  |
| 5 | Held: every run |  |
| 6 | Held: every run |  |
| 7 | Held: every run; abandon (S1); late (S3); race (T9) |  |
| 8 | Held: every run; diverge (S1); quarrel (T1) |  |
| 9 | Held: every run; stuck (S3); L2 |  |
| 10 | Held: stuck (S3); L1, L2 |  |
| 11 | Held: every run | By the counts of each step, and not by timing |
| 12 | Held: stuck, bare, canopy (S3); L1, L2, L4 |  |
| 13 | Held: probation, bare, canopy (S3) | Up to 190,000 commands behind, and not 2 million |
| 14 | Held: backup (T3); L2, in mid-migration |  |
| 15 | Held: diverge (S1); taint (T1) |  |
| 16 | Held: oldhost (S3); oldobserver (S2); outcast (T3) |  |
| 17 | Held: every run | One processor, on 1 to 4 threads. No module with wide calls |
| 18 | Held: hostile (T3) | No module with wide calls |
| 19 | Held: probation, canopy (S3); L1 |  |
| 20 | Not checked: it needs many machines |  |
| 21 | Held: `go build` makes it |  |
| 22 | Held: every run; overdue, lifetime (T2) |  |
| 23 | Held: every run; squall (T1); L1, L2, L4 |  |
| 24 | Held: L1, L2, L4 | Sessions, reservations and bundles of Lanterna, through both rewrites |
| 25 | **Broken**: reboot, relapse (T5). Both are known issues. The rest held: vanish, crash (T2); restarts (S1); thirds (S3) |  |
| 26 | Held: abandon (S1); stuck (S3); L2 |  |
| 27 | Held: staging (S2); stuck (S3); hostile (T3) |  |
| 28 | Held: amnesia (T3); wreck, fright (S1); squall (T1) |  |
| 29 | Held: T6 | 30 upgrades, and not hundreds |
| 30 | Held: haste, encore, wreck (S1); perjury (T1) |  |
| 31 | Held: crush (T3). Undecided in bare: finding 3 |  |
| 32 | Not checked: `-changes` was not run |  |
| 33 | Held: grants, revoke, eavesdrop (T2); outcast (T3); spy (S3) | The known issue of revoked monitors and operators was not tried |
| 34 | Held: squall (T1) | Voice sessions and messages. No late copies, and no data sessions |
| 35 | Held: every run; interleave (T2); sidedoor (S3); L1, L2 |  |
| 36 | Held: mildew (S3); L1 and L2, with `--until-time` |  |
| 37 | Held: lifetime, quotas, overdue (T2); skew (S2) | At level 3 |
| 38 | Held: sidedoor (S3) |  |
| 39 | Not checked: `-changes` was not run |  |
| 40 | Not checked: `-changes` was not run |  |
| 41 | Not checked: `-changes` was not run |  |
| 42 | Held: every run |  |
| 43 | Held: every run; detour (S1) |  |
| 44 | Held: detour (S1); laggard (T2) |  |
| 45 | Held: misuse (T2) |  |
| 46 | Held: grants (T2) |  |
| 47 | Held: misuse (T2) |  |
| 48 | Held: lifetime (T2); skew (S2) | At level 3 |
| 49 | Held: every run; misuse (T2) |  |
| 50 | Held: every run; interleave, ambiguity (T2) | The command line was not compared |
| 51 | Held: every run; shed (T9) | standby was not run |
| 52 | Held: every run; skew (S2) | Three wrong clocks, in a build that can set them |
| 53 | Held: collide (S2); plant (T2); crush (T3) | bloat, hoard, siege and heartbeat were not run |
| 54 | Held: quotas (T2) |  |
| 55 | Held: abandon, unwind (S1); echo (S2); race (T9) |  |
| 56 | Held: abandon (S1) |  |
| 57 | Held: probation (S3); phantom (S1); echo (S2) | Not after a repair |
| 58 | Held: unwind (S1); echo (S2) | Not after a repair |
| 59 | Held: schedule (S1); late (S3); skew (S2); L1 and L2, across a restore |  |
| 60 | Held: stuck (S3) |  |
| 61 | Held: fright (S1) |  |
| 62 | Held: every run |  |
| 63 | Held: retire, hostile (T3) |  |
| 64 | Held: restarts (S1); gamble (T1); blackout (T3); L1, L2 |  |
| 65 | Held: stopwatch (T7) | Six faults, once each, with no distance between the sites |
| 66 | Held: handover (T8) |  |
| 67 | Held: parents, probation, canopy (S3); oldobserver (S2); L1. Undecided in bare: finding 3 |  |
| 68 | Held: diverge (S1); feeder (S2); canopy (S3); taint (T5) | No look-up or feed was aimed at the spoilt record |
| 69 | Held: every run; encore (S1); perjury, gamble (T1); L1, L2 |  |
| 70 | Held: encore (S1); perjury (T1) | Only writes without a key were lost |
| 71 | Held: resolve (S2); quarrel (T1) |  |
| 72 | Held: every run; probes (S1); linchpin (T2); margin (T3) |  |
| 73 | Held: bootstrap (S2) |  |
| 74 | Held: rotate (S2) |  |
| 75 | Held: every run; orphans (S2); canopy, sidedoor (S3) | No observer was hostile |
| 76 | Held: relays (T2); spy (S3) |  |
| 77 | Held: detour (S1); L1, L2 | No observer was hostile |
| 78 | Held: every run; sidedoor, canopy (S3) |  |
| 79 | Held: kafka (T9) | The broker is a stand-in. No override |
| 80 | Held: backup (T3); salvage (T9); L1, L2 |  |
| 81 | Held: mildew (S3); bucket (T4) | Ten kinds of spoilt file, once each |
| 82 | Held: backup (T3); L1, L2 | Receipts, old replicas, old certificates and a revoked name |
| 83 | Held: L1, L2, L4 | `provision`, the bad variants and the expiry of rollover were not modelled or not reached |
| 84 | Held: squall (T1) | Voice sessions and messages, by the final bills |
| 85 | Held: vouch (S2); L1 and L2, with a blank fourth disk and while serving |  |
| 86 | Held: taint (T5) |  |
| 87 | Held: L2, through a restore and power cuts | Not through a repair |
| 88 | Held: duel (T2) |  |
| 89 | Held: probes (S1); oldhost (S3); skew (S2) |  |

## The check after 1ae3293

These are the runs of the audit while the bugs of 1ae3293 were being fixed, by someone who wrote none of the fixes.
**80 promises held in these records, 2 are broken, and 7 were not checked.** One of the 80, promise 4, was [broken in a late run](#the-repeat-after-the-last-fixes), and mended. *Held* means only that the named runs showed no violation.
A test that is expected to fail overrules it: those show open bugs that need faults which the audit does not deal, and the README's known issues list them.

Every run had seven voters and up to five observers as processes with TLS. Two to four runs shared five cores, so most had less than the usual 1,500 commands a second and 20,000 accounts.
A kill stands for a power cut: it destroys the witness, but drops no unsynced write. No run was repeated in order to make it pass.

### The new episodes can fail

The audit had shown two of the 88 bugs, since its callers were polite and its operators careful. It gained 19 episodes, and a roll from 1.1.0. Each episode failed on the old code, though heartbeat has been rewritten since: see the last runs.
These runs had `-commit 1ae3293 -rate 500 -accounts 4000`, but for the first, which had the usual load.

| Seed | `-only` | Commands | Result |
|--:|---|--:|---|
| 300 | leap, crash | 197,640 | `majority` in leap, as before |
| 301 | heartbeat | 60,192 | `reuse` and `crash`, at the key's 401st use |
| 302 | ambiguity, bloat, interleave, laggard, outcast, echo, haste, linchpin | 177,129 | In that order `arguments`, `limits` (8,549 MiB), `feed`, `minority`, `revoke`, `rollback`, `vouch` and `margin` |
| 303 | overdue, vanish, figurehead, reboot, relapse | 212,117 | `majority` in vanish, reboot and relapse. **overdue and figurehead missed their bugs,** and were sharpened: one now stops the load before it freezes a replica, and the other lets the cut be noticed |
| 304 | garble | | `arguments`: a caller undid the upgrade. The feed could then not be read, which ended the run |
| 305 | premature, folders | 65,420 | `door`, and `slip` for each of the three folders |
| 306 | plant | | `planted` at three voters, and `recovery`. The cluster never served again, so we stopped the run |
| 307 | collide | 10,169 | **Passed.** Against 20 random seeds of the hash, its guesses fit five |
| 308 | overdue, figurehead | 61,213 | `overdue`, by all four ways in, and `majority` |
| 309 | collide, again and again | | `keys` and `crash` in the second cluster. We stopped it in the third |

So one pass of collide is weak evidence. Nothing was planted for the roll from 1.1.0, which uses the checks that `-changes` had.

### Runs on the mended code

| | Commit | Flags | Commands | Result |
|---|---|---|--:|---|
| A | fb8477f | `-seed 310 -rate 700 -changes 1 -from 2` | 449,287 | Passed |
| B | 74c9608 | `-seed 311 -rate 700 -part 1/8` | 950,463 | **Failed** `revoke` in outcast, and `feed` and `retryable` in interleave: their fixes came later, in 7bbe40d and 522a99e. **Failed** `exit` in restarts: finding 4 |
| C | 74c9608 | `-seed 311 -rate 700 -part 2/8` | 1,070,406 | Passed |
| | 9502ee9 | `-seed 311 -rate 700 -part 3/8` | | Stopped before its first episode, to make room for those that the fixes touch |
| D | 75cf727 | `-seed 312 -rate 700`, the new episodes but heartbeat, collide, reboot and relapse | 459,899 | Passed |
| E | 3739bc2 | `-seed 321 -rate 500 -accounts 8000 -only vouch,bitflip,perjury,encore,salvage,survivors,excusal,launder,amnesia,mixup,void` | 348,721 | Passed |
| F | 5fd59d7 | `-seed 322 -rate 500 -accounts 8000 -only lifetime,quotas,batch,kafka,backup,bootstrap,spy,grants,eavesdrop,hostile,stuck,probation,twins,multiplex,probes` | 636,213 | Passed, and so did its restored cluster |
| G | 5fd59d7 | `-seed 323 -rate 500 -accounts 8000 -only wreck,sickdisk,cramped,parents,oldobserver,orphans,hoard,rotate,schedule,cancel,retire,abandon,strangers,noreturn,stepback` | 471,592 | Passed |
| | a4ca86a | `-seed 325 -rate 500 -accounts 4000 -level 2 -only plant,ambiguity,garble,overdue,echo,outcast` | 152,518 | **Failed** `feed`: finding 3 |
| H | 4ca67ff | `-seed 331 -rate 700 -changes 1 -from 2` | 555,654 | Passed: all members from 1.1.0 to 1.2.0, back and forward, each time in a rewrite, then level 3 and ten changes of voters |
| I | baf6c75 | `-seed 300 -only leap,crash,partition,pause,thirds,laggard` | 400,333 | Passed, with leap unchanged |
| J | baf6c75 | `-seed 334 -rate 300 -accounts 4000 -only heartbeat,reboot,relapse` | | **Failed** `majority` in reboot and relapse: finding 1. We stopped it in heartbeat, so its history was not checked. A fix now keeps the Go client's keys a minute longer, so that episode would have taken hours. It now uses the framed protocol |
| K | 1d874eb | `-seed 333 -rate 500 -accounts 4000`, the episodes of D but laggard | 277,754 | Passed |
| L | 790ccdf | `-seed 336 -rate 500 -accounts 6000 -changes 3` | 367,310 | Passed: from 1.0.0 to level 2, and twelve changes of voters at that level |
| M | bb8f98e | `-seed 335 -rate 500 -accounts 4000 -only blackout,ghosts,diverge,migration,race,behind,shed,excusal,vouch,resolve,handover` | 382,713 | Passed |
| | bb8f98e | `-seed 338 -rate 300 -accounts 1000 -only heartbeat`, by the framed protocol | 3,586 | Passed, **but so did the same at 1ae3293** (seed 339, 3,475 commands), so it proves nothing. Its burst was probably cleared too soon, and now expires all at once. That form has not been run. The evidence for a reused key is run B, with the form that failed at 1ae3293 |
| N | 548f3f7 | `-seed 337 -rate 300 -accounts 1000 -only collide` | 2,990 | Passed, with 1.2 million calls to its own cluster |

The runs had 98 of the 130 episodes. These were left to the repeat, below: bare, bystanders, crowd, crush, deluded, downgrade, feeder, flap, idle, late, mend, namesake, neighbours, oldhost, oldmajority, overload, phantom, queue, quorum, relay, retreat, rewind, rolling, snapshot, stammer, stranded, sweep, tangle, tumult, unsweep, unwind, upgrade. Nor were `-upgrades` and `-cluster`.

### The repeat after the last fixes

These ran side by side on a busy machine, most at 500 or 700 commands a second. With them, every episode has run on mended code, though not all on one commit.

| Commit | Seed | Episodes | Commands | Result |
|---|--:|---|--:|---|
| 9e4c96c | 341 | The roll from 1.1.0, level 3, and changes of voters | 245,065 | Passed |
| 9e4c96c | 300 | leap, crash, partition, pause, thirds, laggard, vanish, figurehead, linchpin, premature, excusal, margin | 628,577 | Passed |
| 9e4c96c | 343 | plant, ambiguity, garble, bloat, interleave, overdue, outcast, echo, folders, collide | 196,770 | Passed |
| 9e4c96c | 344 | haste, vouch, bitflip, perjury, encore, salvage, survivors, resolve, amnesia, launder, wreck | 198,775 | Passed |
| 9e4c96c | 345 | lifetime, diameter, batch, quotas, kafka, archive | 320,183 | Passed |
| 9e4c96c | 351 | bare, bystanders, deluded, downgrade, feeder, flap, idle, late | 227,553 | Passed |
| 9e4c96c | 352 | crowd, mend, namesake, neighbours, oldhost, oldmajority, phantom, queue | 120,385 | Passed |
| 9e4c96c | 353 | crush, quorum, relay, retreat, rewind, rolling, snapshot, stammer | 229,687 | Passed |
| 9e4c96c | 354 | overload, stranded, sweep, tangle, tumult, unsweep, unwind, upgrade | 164,220 | **Failed** `minority` in unsweep, for four calls: [a voter that nobody heard](bugs/cut-off-voter-answers.md) handed back its neighbour's answers |
| c4c1423 | 354 | The same, after the fix | | Passed |
| 9e4c96c | 1 | heartbeat | | Stopped: a later fix had given its keys the minute of grace, so it would have taken hours. It now asks for none |
| f8aa3dd | 1 | heartbeat | | Passed. In both forms it crashes the replicas of 1ae3293 |

### Earlier findings

1. **Four connected voters do not always serve** (promise 25). With three voters lost, they gave no answer in 45 s after a fourth had rebooted, or had returned from being stopped for 10 s.
   Both are open: see [one reboot](bugs/one-reboot-stops-a-majority.md) and [the price of an excusal](bugs/price-of-an-excusal.md).
2. **An observer that is cut off shows its status to a revoked name** (promise 33), 15 s after the revocation. It gave no feed, record, log or snapshot. A halted voter refused the status too, and so did one that was cut off only from its peer ports.
   The episode outcast logs this, and does not fail on it.
3. **At level 2, a bulky call can still count against a probation.** One of 602 ran and failed, 152 commands after the activation, although it was sent after the upgrade had been answered.
   We take it that its replica had not yet released the activation, but the record does not name the replica. If so, the window that [the fix](bugs/caller-undoes-an-upgrade.md) admits lasts for as long as any replica lags.
   The audit saw it only as a stray line in the feed, so garble now requires every such call to be refused. It did not happen at level 3.
4. **SIGTERM ends a replica at once if it comes before the handler is installed.** Two voters got it 144 ms after their start, on saturated cores, and had logged nothing yet. They had taken no call, so no promise of the list is broken. The check [was replaced later](changed-tests.md#two-checks-of-the-audit).

### Earlier verdicts

Each row names its episodes, and the latest run above that had them. *Every run* means a check of the whole history, which needs no episode of its own, and held in all but the failures above.

| | Verdict | Limits of the check |
|--:|---|---|
| 1 | Held: blackout (M); plant (K); crash (I); sickdisk (G); amnesia, launder (E) | A kill does not drop unsynced writes here |
| 2 | Held: every run |  |
| 3 | Held: every run; probes (F) | `record` and `Position` were not judged |
| 4 | Held: laggard, partition, pause, thirds (I); orphans (G). Broken in unsweep at 9e4c96c, and held there once mended | Not with a one-way cut during a roll from 1.1.0 |
| 5 | Held: every run |  |
| 6 | Held: every run |  |
| 7 | Held: every run; race (M) |  |
| 8 | Held: every run; diverge (M); rot (C) |  |
| 9 | Held: every run; migration (M); levels (L) |  |
| 10 | Held: stuck (F) |  |
| 11 | Held: every run | By the statuses' counts of each step, and not by timing |
| 12 | Held: migration (M); levels (L); leap (I); stuck (F) |  |
| 13 | Held: behind (M); leap (I); snatch (C) | Thousands of commands behind, and not 2 million |
| 14 | Held: backup (F) |  |
| 15 | Held: diverge (M); figurehead (K); rot (C) |  |
| 16 | Held: outcast (K); oldobserver (G) |  |
| 17 | Held: every run | One processor, on 1 to 4 threads. No module with wide calls |
| 18 | Held: hostile (F) | And the load. No module with wide calls |
| 19 | Held: behind (M); levels (L); snatch (C) |  |
| 20 | Not checked: it needs many machines |  |
| 21 | Held: the audit builds it with `go build` |  |
| 22 | Held: every run; overdue (K); lifetime (F) |  |
| 23 | Held: every run; diameter (C) | In the audit's rules, and for Lanterna's events |
| 24 | Held: every run | For the audit's reservations. Lanterna's sessions and bundles were not checked |
| 25 | **Broken**: reboot, relapse (J). Both are known issues. The rest held: excusal (M); vanish, figurehead (K); leap (I); restarts (B) |  |
| 26 | Held: race (M); levels (L); abandon (G); stuck (F) |  |
| 27 | Held: premature (K); hostile, stuck (F); staging (C) |  |
| 28 | Held: ghosts (M); wreck (G); amnesia, launder, void (E); damage (B) |  |
| 29 | Not checked: `-upgrades` was not run |  |
| 30 | Held: haste (K); wreck (G); bitflip, perjury, encore (E) |  |
| 31 | Not checked: crush, overload and bare passed in the repeat, but on shared cores and at half the usual load |  |
| 32 | Held: levels, haunt, reshape, apprentice, decay, interregnum (L) | Run L was at level 2 |
| 33 | **Broken**: in outcast (K), observers that are cut off show a revoked name their status. That is a known issue. The rest held: outcast, garble (K); grants, eavesdrop (F); revoke (C); usurp (B) |  |
| 34 | Held: diameter (C) | Events only. Sessions and late copies were not checked |
| 35 | Held: every run; interleave, garble (K) |  |
| 36 | Held: levels (L); archive (C) |  |
| 37 | Held: overdue (K); lifetime, quotas (F) |  |
| 38 | Held: batch (F) |  |
| 39 | Held: levels (L) | And in H |
| 40 | Held: reshape, haunt, apprentice, decay, interregnum (L) | Run L was at level 2. H had all but haunt at level 3 |
| 41 | Held: levels (L) | From 1.0.0 in L, and from 1.1.0 in H |
| 42 | Held: every run |  |
| 43 | Held: every run; detour (L) |  |
| 44 | Held: detour (L); laggard (I) | For the name and the key |
| 45 | Held: misuse (C) |  |
| 46 | Held: grants (F) |  |
| 47 | Held: misuse (C) |  |
| 48 | Held: lifetime (F) |  |
| 49 | Held: every run; misuse (C) |  |
| 50 | Held: interleave, ambiguity (K); multiplex (F) |  |
| 51 | Held: shed (M); leap (I); standby (C) |  |
| 52 | Held: every run | No clock was wrong |
| 53 | Held: collide (N); bloat, plant (K); hoard (G); heartbeat, siege (B) | Chosen keys are barely checked |
| 54 | Held: quotas (F) |  |
| 55 | Held: race (M); stepback (G); twins (F) |  |
| 56 | Held: abandon (G) |  |
| 57 | Held: echo, garble (K); noreturn (G); probation (F) | At level 3. See run 325 for level 2 |
| 58 | Held: echo (K); stepback (G) |  |
| 59 | Held: schedule, cancel (G); lapse (B) | Not across a restore |
| 60 | Held: stuck (F) |  |
| 61 | Held: rehearse (B) |  |
| 62 | Held: every run |  |
| 63 | Held: retire (G); hostile (F) |  |
| 64 | Held: blackout (M); levels (L); plant, haste (K); restarts (B) | No override was cut short |
| 65 | Not checked: the audit judges no time under 45 s. The service did resume: premature, vanish (K); triangle (C) |  |
| 66 | Held: handover (M) |  |
| 67 | Held: levels (L); parents, oldobserver, cramped (G); snatch, dawdle (C); damage (B) |  |
| 68 | Held: diverge (M); figurehead (K); rot (C) |  |
| 69 | Held: every run; perjury, encore (E) |  |
| 70 | Held: bitflip, perjury, encore (E) |  |
| 71 | Held: resolve (M) | No replica restarted just before it |
| 72 | Held: every run; linchpin (K); probes (F); margin (C) |  |
| 73 | Held: bootstrap (F) |  |
| 74 | Held: rotate (G) |  |
| 75 | Held: every run; orphans (G) | No observer was hostile |
| 76 | Held: spy (F); relays (C) |  |
| 77 | Held: detour (L) | No observer was hostile |
| 78 | Held: every run; interleave (K) |  |
| 79 | Held: kafka (F) | The broker is a stand-in |
| 80 | Held: backup (F); salvage (E) |  |
| 81 | Not checked: no archive was spoilt. Sound ones passed `verify`, and restored exactly: levels (L); archive (C) |  |
| 82 | Held: backup (F) | For receipts and old replicas. Revocations were not checked |
| 83 | Not checked: the audit has rules of its own |  |
| 84 | Held: diameter (C) | Events only |
| 85 | Held: vouch (M) | With three voters. An empty fourth disk was not tried |
| 86 | Not checked: no backup was taken from a replica with spoilt memory |  |
| 87 | Held: noreturn (G) | Through crashes. Not across a restore |
| 88 | Held: duel (C) |  |
| 89 | Held: outcast (K); probes (F) | For `/livez`. No clock was wrong |

## The first check, at 1ae3293

Of the first 89 promises, **38 were broken,** 40 held as far as they were checked, and 11 were not checked. Eight were broken in the record, and the rest by reproductions.

- Broken: 1, 4, 8, 10, 17, 18, 22, 23, 25, 26, 27, 30, 31, 33, 34, 35, 36, 37, 38, 40, 50, 53, 57, 58, 59, 60, 64, 65, 67, 70, 71, 72, 75, 77, 78, 79, 80, 81.
- Not checked: 20, 29, 39, 41, 56, 63, 73, 76, 84, 88, 89.

`git show 27c786c7:internal/proof/audit/promises.md` has each verdict, with its bug or its limits.

**The runs** were made by another harness than the audit. Seven voters, each a process with its own network, ext4 disk and `/dev/shm`, and in many runs an observer and an archiver. *Held* means only that this record showed no violation.
It had no hostile caller or module beyond the rows that say so, and a reproduction from elsewhere overrules it.

- **Operations:** 5.4 million commands in 5.6 million attempts, in 31 judged histories, by the Go client, HTTP/1.1, HTTP/2, gRPC calls and gRPC streams.
  1.1 million writes without a key ran, and none twice. 263,000 refusals of writes said "did not run", and all were true. 100,000 resends were compared.
  3.6 million writes in the feed, 315,000 other linearizable requests and 179,000 statuses were checked, and 50,000 pairs of statuses at one index agreed.
- **Upgrades:** 220 changes of version, 64 of them of layout. 477,000 commands were answered in mid-migration.
- **Faults:** about 500 counted, beside those of the scripted scenarios. They were kills, pauses, SIGTERM, power cuts, cuts of peer ports, client ports or both (one way too), 33 odd networks,
  old, empty, damaged, full and frozen disks, floods, full quotas, 19 replaced voters, and about 3,000 calls passed on by a voter that lagged. Every replica served again after every fault was healed.
- **The checker** caught all 14 violations that were planted in a real history.

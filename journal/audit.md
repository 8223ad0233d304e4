# The audit's runs

[The audit](../audit/README.md) was written by one auditor, and then reviewed and extended by a second and a third. None had read the system's code.
This is every run, with the failed and the void. All were on a shared machine, at load averages up to 180 on 32 cores, so no wait here is a benchmark.
No run has shown a wrong, lost or repeated answer, leaving aside the void one, and two in which the audit itself resent commands under other ids.

## The first auditor's runs

| Seed | Commit | What | Commands | Verdict |
|--:|---|---|--:|---|
| 1 | e76175c | All episodes | | Stopped in the ninth. It failed `recovery`: the audit waited for an exit where a replica halts |
| 2 | d34fe87 | 6 episodes | 97,043 | Failed: a replica with no state showed a digest of zeros |
| 1 | f122aab | All 32 episodes | 581,353 | Failed: the zeros, and rules of another name were accepted. Five more lines were the audit's own mistakes |
| 3 | 9310851 | 3 episodes | 27,757 | Failed: the zeros, and the other name |
| 4 | f3f1f27 | 68 episodes of faults | 238,359 | Failed: the zeros |
| 5 | Not kept | Overload | 50,461 | Its output was not kept. Its history, checked again, fails on the zeros alone |
| 300 | e76175c | 300 upgrades | 1,008,529 | Failed `level` (528 MiB grew to 1,732), `backup` and the zeros. Its replay is **void** |

[bugs.md](bugs.md) says what became of each finding.

## The review of its corrections

The first auditor changed five checks after runs had failed. The second judged each against its promise.

| Correction | As strict as the promise? | Now |
|---|---|---|
| A replica whose disk failed may halt, and is restarted | **No.** The manual does allow the halt, but the audit restarted any halted replica, so a healthy one could have halted unnoticed | It restarts only those that were harmed |
| The digest of zeros has a check of its own | **Yes,** it still fails the run. But a status with no digest escaped every check, even from a replica that served | That fails too |
| Only an alarm that says "differed" or "memory was damaged" counts | **Yes,** and stricter than before. But it had always allowed 20,000 commands, and the promise is the next comparison | The replica must not pass the next multiple of 10,000 without it |
| One accepted hostile module no longer fails those after it | **Yes.** But the same commit dropped the empty module, and any error had always passed for a refusal, even "it may have run" | The module is back. A refusal must be certain and final |
| In a run of upgrades, a write in doubt is resent before its receipt expires | **Nearly.** One that stays in doubt still fails the run. But the first resend had a slightly different deadline, which the API forbids, and no answered write was ever resent | The deadline is repeated exactly. One answered write in 37 is resent 5 s later |

The run of seed 300 was rightly called void. It resent 8,530 writes in doubt after their receipts had expired. Its first mismatch is exactly the record
that results if one of them, token 78285, had also run at its first try.

## The second auditor's runs

It listed the promises afresh, which added numbers 41 to 56, five observers as front doors in every episode, and 19 episodes.

| Seed | Commit | What | Commands | Verdict |
|--:|---|---|--:|---|
| 301 | 212e3fd | 300 upgrades, before the review | 385,747 | Passed |
| 11 | 3aab870 | 11 episodes: observers and the client | 412,177 | Passed |
| 12 | 3aab870 | 9 episodes: probation, rollback, schedules, rehearsal | 560,983 | Passed |
| 13 | 6b8edeb | 15 episodes, old and new | 330,166 | Passed, but `downgrade` tested nothing |
| 14 | 8d886c5 | 30 episodes, drawn from 16 | 1,092,078 | Passed |
| 15 | 8d886c5 | 17 of the old episodes, now with observers | 265,752 | Passed |

In seed 13, four voters became old hosts after a schedule was made, and ran it all the same. The fault build's switch spares modules that the replica
has compiled before, and `schedule.txt` shows that a host that truly cannot run one halts. So `downgrade` now makes old hosts first, and loses one of the four voters that approved.
One small finding is open: the loser of two racing rollbacks was refused, and told all the same that it "may have run" (seed 12).

### Three hundred upgrades

    go run ./audit -seed 301 -upgrades 300 -rate 500 -accounts 5000

Modules are 2.23 MiB each, and one upgrade in ten rewrites the records. Memory and disk are a replica's mean over the last 30 upgrades.
From about the 200th, two other runs shared its 11 cores.

| After | Memory | Disk | p50 | p99 |
|--:|--:|--:|--:|--:|
| 60 | 587 MiB | 107 MiB | 4.2 ms | 60 ms |
| 180 | 772 MiB | 324 MiB | 4.3 ms | 69 ms |
| 300 | 921 MiB | 550 MiB | 9.4 ms | 121 ms |

So an upgrade now keeps 1.4 MiB of memory, where it kept 5.0. Afterwards a backup, a restart and a wipe took 13 s together, and the backup was restored and checked.

## After the last changes: commit 38982de

    go run ./audit -seed 21 -part 1/2
    go run ./audit -seed 21 -part 2/2

Together these are all 51 episodes: 1,863,934 commands, 41 changes of version (4 by probation, 2 by rollback, 5 by schedule), and a restore.
Observers gave 787,482 of the answers. The faults, counted by the replica: 231 kills, 28 wipes, 25 old disks, 3 damaged disks, 17 pauses, 10 graceful stops,
53 isolations, 12 tangles, 26 slow, failing or full disks, 13 miscomputations, 4 rotten records and 11 old hosts. There were also 63 hostile modules and two overloads.

| Part | Commands | Verdict |
|--:|--:|---|
| 1 | 940,188 | Passed |
| 2 | 923,746 | **Failed** `recovery` once, by our own mistake. Every other check passed |

Two voters died during a pause in the first episode of part 2. The shell that had started the run exited at that moment, and processes that are stopped then get a SIGHUP.
Their connections closed before they were resumed, a stopped `sleep` died the same way while a running one lived, and that episode passed with the same seed from a live shell.
We let the run go on, and did not repeat it for a pass. A replica's log now says how its process ended.

A second run of 300 upgrades (seed 302) began on this commit. We stopped it unjudged after 58, since it starved the others and could not end in time.
So promise 29 was last checked on 212e3fd.

## The third auditor's runs

It listed the promises afresh, which added numbers 57 to 65 and 11 episodes. The largest gap was that **a healthy replica could have forked unnoticed**:
it would have mended itself, and no answer would have shown it. Now the logs are read after every episode.

| The review of the earlier checks | Now |
|---|---|
| Any alarm, even an old one, at one replica, passed for that of a lapse or a failed probation | Every member must give the right words |
| A schedule that had to wait might come at any later time | It must come with the first command after the migration's end |
| `downgrade` never looked whether its old hosts had halted | They must say so, answer nothing, and never report the new version's first index |
| Any error passed for a refusal in `noreturn`, `crowd` and `stepback` | It must be certain and final |
| `standby` would have passed with no answer at all, and so would a malformed reply there | The client must leave the paused replica, and a malformed reply fails |
| `staging` could pick an observer, which refuses uploads, and test nothing | It picks a voter |
| A digest might trail by 20,000 commands, and statuses were not compared on the migration | 10,000, and they are |
| A restored cluster's logs were not searched for panics, nor any log for a process that ended unasked | They are |

| Seed | Commit | What | Commands | Verdict |
|--:|---|---|--:|---|
| 30, 31 | e1a41ca | 4 and 5 old episodes, before the review | 88,711 and 113,185 | Passed |
| 32, 33 | e1a41ca | The 11 new episodes | 519,575 and 537,554 | **Failed** `once` and `replay`, by our own mistake |
| 34 | 12ff946 | 6 episodes | 404,963 | Passed |
| 35 | 12ff946 | 11 episodes | 268,575 | **Failed** `innocent` twice, by our own mistake |
| 41 | b54dff9 | All 62 episodes: part 1 | 950,724 | **Failed** `upgrade` once: see below. Every other check passed |
| 41 | b54dff9 | Part 2 | 1,079,852 | Passed |
| 42 to 47 | b54dff9 | `oldmajority` alone, on 4 to 12 cores, to reproduce that | 32,556 to 58,067 | Passed, so it is not reproduced. Three had a loop that would have retried the upgrade, and never needed it |

We changed three things after failed runs. Someone else reviewed them: the first two are sound, and the third had doubled a limit, which is now 45 s again. It passed with that (seed 48).

- In seeds 32 and 33, commands that had been sent with an id were resent by HTTP, whose ids differ, and rightly ran again: 204 and 132 of them.
  With those resends counted as commands of their own, both histories pass every check. They are now resent by id.
- In seed 35, two sound replicas logged a fork in a dispute of three against one, where none can know who is wrong. Such a line is now allowed
  in an episode that spoils somebody. Being outvoted is still allowed only to the spoiled.
- `bare` first required three voters to catch up under overload, which passed in seed 32, but took 44 s of its 45 for one. Only a fifth voter is promised.
  It now requires one within 90 s, kills a veteran, and does that three times.

### A refusal outlives the host that gave it

In `oldmajority`, four old hosts refuse a module, and are mended and restarted in pairs. Once all answered again, the same upgrade failed within 10 ms, and for good:
"4 of 7 voters cannot run the module ... install a newer rulebook". No old host was left. The first pair had been up for 4.6 s, and their first verdicts had taken 8 to 10 s.
So we guess that a verdict stands until the restarted voter has compiled the module again. No answer was wrong, and nothing changed.

The client now gives such hosts 15 s to vote again (c13b11d). On that commit the whole audit passed with the same seed, 41: 1,075,256 and 1,118,460 commands.
The failure had not been reproduced, so that pass does not prove the cure. Promise 29 was not checked again, and `bare`, `leap` and the rest have run at 20,000 accounts only.

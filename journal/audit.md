# The audit's runs

[The audit](../internal/proof/audit/README.md) was written by one auditor, and then reviewed and extended by four more. None had read the system's code.
This is every run, with the failed and the void. All but those on separate machines were on a shared one, at load averages up to 180 on 32 cores, so no wait here is a benchmark.
No run has shown a lost or repeated answer, or a wrong one but for its logged time, leaving aside the void one, a planted loss, and two in which the audit itself resent commands under other ids.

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

[bugs.md](bugs/first-release.md) says what became of each finding.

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

    go run ./internal/proof/audit -seed 301 -upgrades 300 -rate 500 -accounts 5000

Modules are 2.23 MiB each, and one upgrade in ten rewrites the records. Memory and disk are a replica's mean over the last 30 upgrades.
From about the 200th, two other runs shared its 11 cores.

| After | Memory | Disk | p50 | p99 |
|--:|--:|--:|--:|--:|
| 60 | 587 MiB | 107 MiB | 4.2 ms | 60 ms |
| 180 | 772 MiB | 324 MiB | 4.3 ms | 69 ms |
| 300 | 921 MiB | 550 MiB | 9.4 ms | 121 ms |

So an upgrade now keeps 1.4 MiB of memory, where it kept 5.0. Afterwards a backup, a restart and a wipe took 13 s together, and the backup was restored and checked.

## After the last changes: commit 38982de

    go run ./internal/proof/audit -seed 21 -part 1/2
    go run ./internal/proof/audit -seed 21 -part 2/2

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

## The fourth auditor's runs

It listed the promises afresh, which added numbers 66 to 70, and 9 episodes. No earlier run had rotated credentials, removed a method, interrupted an upgrade, or left a
migration without load. Nobody had checked logged time against the true time, the version in a snapshot's status, or that an index stays final once a status has shown it.
It also added `-cluster`, for separate machines.

| Seed | Commit | What | Commands | Verdict |
|--:|---|---|--:|---|
| 303 | e3999cf | `-upgrades 300 -rate 500 -accounts 5000` | 383,425 | Passed |
| 51 | e3999cf | The 9 new episodes | 338,087 | Passed |
| 55 | e3999cf | The same, for 12 minutes | 995,109 | Passed |
| 60 | ad90dc7 | All 71 episodes: part 1 | 1,318,191 | Passed |
| 60 | ad90dc7 | Part 2 | 1,232,786 | **Failed** `recovery` once, in `bare`: see below |
| 61 | ad90dc7 | `bare`, 6 times | 1,432,929 | **Failed** `majority` twice, by our own mistake |
| 62 | ad90dc7 | `bare`, 7 times | 1,544,392 | **Failed** `recovery` once |
| 61 | ad90dc7 | `bare`, 8 times, with that mistake mended | 1,359,832 | **Failed** `recovery` once |
| 63 | 3744f49 | 18 episodes, mostly of the network | 634,725 | Passed |

In seed 303, from the 60th upgrade to the 300th, a replica's memory went from 593 to 880 MiB, its disk from 110 to 566 MiB, and the p99 from 58 to 61 ms.

**Our mistake in seed 61.** One probe in five goes by HTTP, and shared 32 connections to each replica with the load. Under overload both such probes timed out 4 s at a time, for 45 s,
while the cluster answered over 2,800 commands a second. HTTP calls took 3.4 to 3.7 s at the median, and gRPC calls 0.6 to 0.9 s.
Probes now use the connections that carry statuses (3744f49). No limit changed.

**A voter that trailed for ever.** Four overloaded voters are meant to slow down for a fifth. In 3 of 22 episodes one stayed `joining` for all 45 s.
In the two that we looked into, it was 7,000 to 42,000 commands behind, and the four kept their pace.

### Proving `-cluster` on loopback

A shell script ran seven voters and three observers, and dealt the faults. The replicas were of e3999cf, with 20,000 accounts and 1,000 commands a second.

| Seed | Faults | Commands | Verdict |
|--:|---|--:|---|
| 52, 53 | None: two of the ports were taken | | Never began |
| 52 | **A planted loss:** every disk is put back by 1.5 s | 81,139 | Caught, by `replay` (5,776 times), `order`, `shown`, `once`, `digest` and `state` |
| 53 | **Planted cuts:** one noted that was not made, and one that hid the pause of a majority | 66,809 | Caught, by `minority` and `majority` |
| 54 | Four times: three killed, all seven killed, two paused | 354,039 | Passed |
| 56 | Site A's clocks an hour fast, and restarts | 96,893 | Passed |
| 57 | The same clocks, and site B killed | | **Failed** `retryable`, `upgrade` and more. Stopped before the end |
| 58 | The same, and restarts | 109,270 | **Failed** `clock` (81,898 times), `upgrade` and `stuck` |
| 59 | As 58, but an hour slow | 104,901 | Passed |

For wrong clocks on one machine, we built the replicas with `go build -overlay`, and a `time.Now` that adds an offset.

**Three wrong clocks of seven moved logged time.** Once site B was gone they were three of five, and it jumped an hour ahead, from where it cannot return.
**The operator's client did not learn the new time,** so its upgrades and rollbacks went on failing with `deadline_passed`.
Seed 54 also showed that a second rollback in a row stopped all answers for 2.1 and 2.5 s.

### After the cures

Logged time now jumps only on four clocks (b4dde6d), the client learns the time from a refusal (01b8570), and a bare majority slows down when its time is full (d90ef49).
The wait after a second rollback is documented, and stays. We repeated the failed runs of 57, 58 and 61 on d90ef49.

| Seed | What | Commands | Verdict |
|--:|---|--:|---|
| 57, 58, 59 | The same wrong clocks and faults | 101,836, 103,844 and 102,448 | Passed |
| 64 | As 57, but an hour slow | 101,270 | Passed |
| 65 | **Planted:** a fourth fast clock, so that time must jump | 97,281 | Caught by `clock`, and by nothing else: the upgrades after the jump went as they should |
| 61 | `bare`, 11 times | 1,438,291 | Passed. It had failed 3 times in 22, so this alone would happen by luck one time in five |

## Commit a6f26fe

    go run ./internal/proof/audit -seed 70 -part 1/2 -commit a6f26fe
    go run ./internal/proof/audit -seed 70 -part 2/2 -commit a6f26fe

All 71 episodes **passed,** with 750,778 and 1,424,229 commands, 69 changes of version, 396 kills, and a restore. The run of 300 upgrades was not repeated after e3999cf.

### On separate machines, with real power loss

Seven voters and three observers had a virtual machine of 2 cores each, at three sites with round trips of 10, 20 and 30 ms. They ran the ordinary build.
The audit had a machine of its own, with no delay to any. A power loss killed a replica without closing its connections, and dropped all that its disk had not synced.

    audit -cluster prod -dir run -seed 71 -accounts 150000 -rate 2000

| Run | Under faults | Commands | Verdict |
|---|--:|--:|---|
| The first: steps 1 to 6 below | 2 min | 646,364 | **Failed** `clock`, and `retryable` 6 times, by a mistake in our faults. Every other check passed |
| The second: the same seed, and all the steps | 13 min | 1,886,698 | **Passed** |

**The mistake.** In the first run, step 6 set site A's three fast clocks back and b1's two days ahead, all at once on separate machines. So four clocks could be fast for a moment,
which is outside the promise. Within that half second logged time jumped by an hour, which is what the fourth fastest clock would have said. We could not see which clock changed first.
The second run sets site A's back before it touches the others. No check changed.

Someone else reviewed that correction and the one to the probes, and found both sound: only four fast clocks give that hour, and the second run still has three wrong at a time.
But asking how long a clock that has been set right still counts **found a bug beside it.** A voter's last report came back to life with any packet from it, however old the report was.
A story with never more than three wrong clocks then logged a time a year ahead. A report now counts for 300 ms from its arrival (3f75344).

1. All seven lose power. Site A's clocks go an hour ahead.
2. Site B is cut off. Then c1 loses power, and then c2, and both restart.
3. Site A can hear but not send, and loses power in that state.
4. All seven lose power on slow disks. Six start, and must wait for the seventh.
5. Site A is paused, and wakes up deaf.
6. From here on a3's clock is 3 hours slow, c2's 20 minutes slow, and b1's two days fast.
7. Packets are lost, repeated and reordered, and one voter at each site loses power.
8. The three sites are split. Site B loses power, and A and C are joined without it.
9. All ten lose power. Four voters start, and are vouched for.
10. All seven lose power three times in a row, and after the first, three disks are wiped.
11. Three leaders in a row lose power, in one migration.
12. For seven minutes, 38 faults are drawn at random: power losses, partitions, pauses, slow disks and 8% packet loss.

In the second run all seven lost power 11 times. Of the 134 restarts, 117 came in a migration, 17 were of the leader, and 12 found a half-written snapshot on disk.
There were 38 changes of version. No log has a fork, a halt or a panic. The longest time without an answer was 12.4 s, in step 4, where the seventh voter was kept away for about 10 s.
Only the cuts of steps 1 to 11 were noted for `minority`.

## Commit 3f75344

After that last fix, a fifth auditor repeated both with new seeds, and a schedule of its own. Each ran once.

| Seed | Where | Commands | Faults | Verdict |
|--:|---|--:|---|---|
| 80 | One machine, in two parts | 1,220,003 and 958,213 | All 71 episodes, with 442 kills | Passed |
| 81 | Eleven machines, as above | 1,277,915 | 7 minutes, and 22 changes of version | Passed |

Eleven times, three fast clocks were set right while their voters were away, and others went wrong before they returned. All seven lost power three times, each in a migration and with three clocks fast.
We did not deal these faults to the code before the fix, so only the simulator's story shows that it cures anything. That run had no slow or wiped disks, lost packets or vouching.

## The sixth auditor's runs

It listed the promises afresh, which added numbers 71 to 76, the first checks of 11 and 40, and 10 episodes. Nobody had checked the reason of a failed command, the index at which a migration ends,
the HTTP statuses of errors, or any limit on connections. Copies had been interrupted only by luck. Now slow links hold one open, and the copier's log names its source.

| Seed | Commit | What | Commands | Verdict |
|--:|---|---|--:|---|
| 90 | f1f6a9d | 9 new episodes, before `skew` was written | 476,085 | Passed. But in `snatch` we had guessed the source from the traffic, and at times hit the leader |
| 91 | 04199e4 | 9 episodes, old and new | 349,072 | **Failed** `skew`: a voter that had been paused for 12 s blamed its own right clock |
| 92 | 04199e4 | `-cluster` on loopback, with three wrong clocks | 90,696 | Passed |
| 93, 94 | 04199e4 | Three fast clocks set right behind a cut, a pause or a delay, and then a fourth made fast, 24 times | 130,659 and 147,358 | Logged time held. `skew` failed, since we had not noted those clocks |
| 97 | 3436544 | All 80 episodes: part 1 | 2,326,114 | Passed |
| 97 | 3436544 | Part 2 | 2,060,829 | **Failed** `skew` once, in the same way as 91 |
| 98 | e1f55c4 | The limits, `dawdle` and `unwind`, after the cure (9269a0d) | 219,790 | Passed |
| 100 | 73f90ac | `-cluster` on loopback: a bare majority in which three clocks are wrong | 112,171 | Passed |
| 101 | b56640c | 8 episodes, mostly of copies | 649,356 | Passed |

**Our wrong conclusion.** From 93 and 94 we concluded that a late report of a clock spoiled only the alarm. The simulator then showed that it moved logged time too.

| Planted | Caught by |
|---|---|
| Seed 95: one empty disk in place of four; a rollback at a leader that was not cut off | `minority` |
| A copier cut off from every good source | `door` |
| A besieged voter that is paused and then killed; a quarter of the budget; a restart in a hoard; a wrong mark in one large reply of 500 | `limits`, in 7 of its 9 ways |
| Rules that decline in other words | `reason` |
| Seed 96: a wrong clock noted under another voter's name | `skew` |
| Seed 99: `siege` on 3436544, from before connections were shared | `limits` |
| Made-up histories: a rewrite in one step, a migration that ends at another index, a wrong clock without an alarm | `steps`, `layouts`, `skew` |

Nothing was planted for the HTTP statuses, for a hoard that is never dropped, or for half a request that is kept for ever.
`steps` is loose: it allows 1,001 records a step, and in seed 91 we saw at most 64.

## Commit 9a812c0

| Seed | Where | Commands | Faults | Verdict |
|--:|---|--:|---|---|
| 110 | One machine, in two parts | 946,124 and 1,257,516 | All 81 episodes, with 481 kills, 66 wipes and 107 changes of version | Passed |
| 111 | Eleven machines, as above | 1,395,096 | 8 minutes, with 48 restarts and 26 changes of version | **Failed** `skew`, in 8 statuses. Every other check passed |

1. One clock is a day fast, one 40 minutes slow and one 7 s fast. c2 is emptied, and copies over 20 Mbit/s. Its neighbour loses power, and then c2 itself.
2. a3 and an observer are emptied. As they copy, site A is cut off, and a1 loses power in there.
3. b1 is emptied. As it copies, all ten lose power.
4. Site A's clocks are an hour fast. Site C is cut off and b1 loses power, so they are three of the four that serve. Then all seven lose power, and restart without site C.
5. Three clocks are an hour slow. Sites A, B and C are cut off in turn, with no healing between, and the last only one way.
6. Three fast clocks are set right behind 2.5 s of delay, while a fourth voter is paused. Then three others go fast.
7. c1's machine is replaced by a new one. Just after it starts, site C loses power.
8. a1's clock is 30 minutes slow, b2's three days fast, and c2's 9 s slow. For 200 s, 18 faults are drawn at random: power losses, cuts, pauses, lost packets and a slow disk.

All seven lost power four times, and 45 of the restarts came in a migration. No log has a fork, a halt or a panic. The longest time without an answer was 12.0 s, in step 4, which kept a majority from forming for about 10 s.
Only the cuts of steps 1 to 5 were noted for `minority`. The two runs were made one after the other.

**One slow clock got the right ones blamed.** In step 8 all seven lost power twice. Each time, as they restarted, three or four voters with right clocks said for a moment that theirs was 9 s ahead.
On loopback one wrong clock is enough, and it lasts: with c2's 9 s slow, restart all and bring back only c2 and three others. Those three raise the alarm and c2 does not, after `vouch` too, until the rest return.
An operator who believed them would set three good clocks wrong.

## Commit af02848

The alarm now needs four clocks that differ from a voter's own in the same direction (d1f8d26). A seventh auditor repeated both runs, at the same time, and then the 300 upgrades.
Each ran once, and no check had changed. Seed 111 had the same eight steps as above.

| Seed | Where | Commands | Faults | Verdict |
|--:|---|--:|---|---|
| 112 | One machine, in two parts | 1,295,558 and 947,053 | All 81 episodes, with 482 kills, 65 wipes and 105 changes of version | Passed |
| 111 | Eleven machines, as above | 1,312,840 | 8 minutes, with 48 restarts and 23 changes of version | Passed |
| 1 | One machine, `-upgrades 300` | 523,468 | A backup, a restart, a wipe and a restore | Passed |

In step 8 all seven again lost power twice. Only a1, b2 and c2 raised the alarm, and theirs were the wrong clocks.
In that run 32 of the restarts came in a migration, and no log has a fork, a halt or a panic. The longest time without an answer was 11.2 s, in step 4.

From the 60th upgrade to the 300th, a replica's memory went from 582 to 823 MiB, its disk from 84 to 391 MiB, and the p99 from 24 to 21 ms. That run had the default load, so it does not compare with seed 303.

## The eighth auditor's runs

Damage, histories, permissions, quotas, batches and Diameter were new, and no episode aimed at them. Listing the promises afresh added numbers 77 to 94, and 19 episodes.
Two checks now read every answer of every episode: its `history`, and its `kept_until`. The audit had also never spoken JSON over HTTP/2.
All these runs shared one machine, at load averages of 70 to 170. None failed because the machine froze.

**Auditing a history that loses answers.** The model replays one sequence, and a mistaken `vouch` makes two. Replaying both would need the fate of every write in doubt
on a branch that no longer answers. So these episodes pause the usual load, and put at risk only top-ups to accounts of their own. One read then tells whether each was kept.

| Seed | Commit | What | Commands | Verdict |
|--:|---|---|--:|---|
| 120 | 0bfb68d | The 81 earlier episodes, unchanged, in two parts | 1,390,985 and 1,169,266 | Passed |
| 121, 122 | 0d53594 | First tries of 9 new episodes | | **Void,** by our mistakes: we ran `vouch` where it rightly refuses, and took a stream's opening for its result |
| 123 to 127 | 0d53594, and soon after | 12 new episodes | 486,235 | Passed. In 124 the gateways answered 72,105 requests, and 104 of 200 accounts ran dry |
| 140 | 947eb64 | The 98 episodes there were, in three parts | 1,246,689, 1,423,546 and 1,066,143 | **Failed** `fair` once |
| 128 | Just before 201720e | `spy`, `multiplex`, `grants` and `revoke` | 59,656 | **Failed** `revoke`, in `spy` |
| 129 | The same | `spy`, 9 times | 79,908 | **Failed** `revoke` all 9 times |
| 130 | 4c1487d | `crush`, 6 times | | Passed |
| 150 | 4c1487d | All 100 episodes, in four parts | 1,039,167, 796,359, 819,858 and 637,847 | **Failed** `revoke` once, in `spy`. Every other check passed |
| 129 | cc22104 | `spy`, 9 times, after the cure | 80,051 | Passed |
| 132 | cc22104 | `grants`, `revoke`, `duel`, `batch` and `multiplex` | 190,989 | Passed |

Part 2 of seed 150 was started twice. The first never served, since its ports were taken, and a rig now claims its ports.

**A revoked observer's command ran.** A call that was sent to it after `Revoke` had returned was passed on by its parent, another observer, which learned of the revocation 4 ms
after the voters. The command bore only its caller's name, so nothing refused it. The machine now refuses every command that came through a revoked observer (5983311).

**One client starved under overload.** Eight equal clients got 7,268 to 11,761 answers in 20 s, except for one that got 117. That was 1 of the 2 runs of `crush` before the client was rewritten
and a collapse of its limit was mended (826fbd7, ce10b37). In 7 runs since, the least served got at least 69% of what the best served did.
We did not establish that the collapse was the cause, so those passes do not prove the cure.

**Slow, and within the promise.** With every disk taking 5 s, losing the leader kept a write waiting for 60 s at 0d53594, for 50 s at 947eb64, and for 40 s at 4c1487d. The client's usual timeout is 60 s.

Each new check was shown a planted violation, in a changed copy of the audit or in a made-up history:

| Planted | Caught by |
|---|---|
| An old disk in place of a damaged one, so that the loss is silent | `doubt` |
| The first command is taken out of each list of lost ones | `lost` |
| A salvage that names an index 100 too low | `salvage` |
| Another name is revoked, by one operator and by both in a duel; credentials with one method too many | `revoke`, `access` |
| A key that changes before its time; a quota that is not lowered | `kept`, `quota` |
| A batch that is repeated under another key | `once`, `replay` |
| A disk that is not slow; a client that can reach nobody; one that hardly sends | `slow`, `link`, `fair` |
| A message that is sent again under a new Session-Id | `diameter` |
| Made-up histories: no name, a new name without an override, an old name that returns, a key with no life or a longer one | `history`, `kept` |

Nothing was planted for `parted`, `rejoin`, a batch's counts, a grant that is too large, or the waits after an overload.

## The ninth auditor's runs

All had seed 74029, on one shared machine that did not freeze. No check had changed.

| Commit | What | Commands | Verdict |
|---|---|--:|---|
| 20bcae5 | `go run ./internal/proof/audit -seed 74029 -part 1/4`, and parts 2 and 3: 75 episodes | 2,628,051 | Passed |
| 20bcae5 | Part 4 | | **Failed** `recovery` in `relay`, its 12th episode. We stopped it soon after, so its history was not checked |
| cd31eb8 | All four parts, and the episodes that part 4 had missed | | Stopped for the cure, with no violation so far. Their histories were not checked |
| cd31eb8 | `-only vouch,rewind -minutes 2`, to reproduce the failure | 195,222 | Passed |
| 1d04537 | All 100 episodes, as parts 1/4, 2/8, 6/8, 3/4 and 4/4 | 3,395,667 | Passed |

**Two old disks halted for no reason.** They held only the start of the log, from before three overrides, so they should have caught up. Both said that the new history contradicted them.
The last override had been founded by a voter that had lost its log. 1d04537 is meant to cure that.
`relay` then went on to replace the other five disks, which is beyond the promises. After a restart of all, the voters began a new history from the old disks with no operator, and the observers halted.

**The pass does not prove the cure.** `relay` also passed on cd31eb8, before it. There and on 1d04537 another voter founded that history, so the case did not arise.

**Not checked:** promises 20 (scale) and 21 (Go); 29, since we did not run `-upgrades`; 13 at 2 million commands behind; 11 by its timing; 17 on a second architecture;
wrong clocks and real power loss, which need separate machines; and row 56 of [the audit's list](../internal/proof/audit/README.md#promises).
No episode covers live changes of voters or binaries, the feed, or exports and archives, none of which the guarantees promise. 4dd01d1, which changes `vouch`, came after these runs.

Afterwards the author of those two fixes ran `-seed 9117 -only vouch,rewind,bitflip,amnesia,survivors -minutes 2` on 4dd01d1's code: 220,638 commands and 32 vouches passed.
`TestAFounderThatLostItsLogKeepsWhatEarlierHistoriesKept` plays the case that the seed does not fix, and fails without 1d04537. A reviewer who wrote neither found that cure sound, by reading.

## The tenth auditor's runs

Since the last audit the documents had come to promise service through restarts, a true margin, changes of voters, format levels, the feed, Kafka, archives, exports,
first starts on empty volumes, forwarded calls and relays. Listing those added [numbers 95 to 111](../internal/proof/audit/README.md#promises), 11 episodes, and a run of its own, `-changes`.
Every episode now reads the feed too. All runs shared one machine, at load averages of 110 to 680 on 32 cores, so most used 600 or 800 commands a second.
**No history that was checked has a lost, repeated or wrong answer, a hole in the feed, or a wrong export.**

| Seed | Commit | What | Commands | Verdict |
|--:|---|---|--:|---|
| 200 | 9721d16 | 22 earlier episodes, mostly of disks and overrides, unchanged | 744,383 | Passed |
| 201 | 8d289e3 | `-changes 9`, which ended after the fifth | 112,744 | **Failed** `retryable`: finding 1 |
| 202, 203 | 8d289e3 | The 11 new episodes | 162,287 and 110,786 | Passed, but `detour` had forwarded no call |
| 204 | Just after | `-cluster` on loopback | 58,739 | Passed. Its first start never served, and one restart failed, both by mistakes in our script |
| 205, 206 | 142b0a8 | `-changes 30` | 599,261 and 623,063 | **Failed** `retryable` 58 and 60 times: finding 1. Every other check passed |
| 207, 208 | 9f13fbc | `detour`, to learn what makes a voter lag | 87,399 and 58,404 | Passed. Slow links and disks do not, and costly commands do. It now fails if nothing is forwarded |
| 209 | 9f13fbc | `-changes 1` | | **Void:** our gates stalled the audit itself. Before that, it showed finding 1 again |
| 210 | 9f13fbc | All episodes, in four parts | | **Failed** `recovery` in `bare` and `door` in `snatch`: findings 2 and 3. We stopped it after 33 had begun, since it could not end in time, so its histories were not checked |
| 220 | c104fb4 | `-changes 1`, and so ten changes | 124,279 | Passed |
| 221 | c104fb4 | 14 earlier episodes, now with the feed | 276,237 | **Failed** `feed`, by our own mistake |
| 221 | c104fb4 | The same, with that mended | 299,097 | Passed |
| 222 | c104fb4 | 12 earlier episodes, now with the feed | 361,089 | Passed |
| 223 | c104fb4 | `-changes 24`, which ended after the ninth | 199,984 | **Failed** `voters`, by our own mistake |
| 223 | 9e7e59f | `-changes 9`, with that mended | | **Failed** in its twelfth change: finding 4. The audit could not go on, so its history was not checked |
| 224 | c104fb4 | The 11 new episodes | 403,744 | Passed |
| 225 | c104fb4 | `bare` and `snatch` | 401,298 | **Failed** `door` twice: finding 3 |
| 226 | 3772336 | `bare`, five times, after the cure of finding 2 | 655,513 | **Failed** `recovery` once, at a load average of 500: finding 3, whose cure it lacked |
| 225 | ad7d5ab | `bare` and `snatch` once each, after both cures, on six cores of their own | 227,231 | Passed. That is one run, on quieter cores, so it does not prove the cures |

[changed-tests.md](changed-tests.md#the-audit-reads-the-feed-in-every-episode) has our three mistakes and their corrections.

1. **A valid call was refused for good.** A voter or a learner that lagged forwarded a call while the voters were changing, and handed its neighbour's `403 forbidden` to the caller. The cure is 29cb3ff.
2. **Returning voters did not catch up with an overloaded bare majority.** One loaded a snapshot and at once skipped to the next, five times. The cure is 3772336.
3. **A replica whose copy broke off never asked another source.** It replayed 280,000 commands instead, for 55 s, although six voters had fresh snapshots. The cure is 0893377.
4. **An interrupted change of voters could not be run again.** Killed as it wrote the newcomer's folder, the command left `.unfinished` there, and then refused that folder as not empty.

Thirteen violations are planted in made-up feeds and exports, and all are caught. Nothing was planted for the other new checks.

**Not checked:** about half of the earlier episodes on this code, and `-upgrades`; real power loss and wrong clocks, which need separate machines; and row 56 of the audit's list.

## After those cures

The audit ran again once its four findings and the attacks' ten were mended. Someone who had written parts of the system started these runs, with the auditor's checks and schedule unchanged.

| Seed | Commit | What | Commands | Result |
|--:|---|---|--:|---|
| 211 | a324507 | Ten separate machines, with 38 steps of real power cuts, restarts, partitions and old disks | 1,148,849 | Passed. With site A lost, restarts of the other four cost at most 2.9 s. With one voter excused, a power cut of all cost 4.3 s |
| 230 | 71d4fbb | `-changes 24` | 369,491 | Passed |
| 231 | 71d4fbb | All episodes, in eight parts on eight machines | | Parts 2, 4, 6 and 7 passed. In the others a replica could not start, because those machines give the rig's ports to outgoing connections. Part 3 also **failed** `minority` |
| 231 | 71d4fbb | Parts 3, 5 and 8 again, with the usual range of ports | | Parts 3 and 5 passed. Part 8 **failed** `majority` |
| 231 | ff6422b | All eight parts, with the usual range of ports | 4,412,767 | Parts 2, 4, 5 and 6 passed. Parts 1, 3 and 7 **failed** `minority`, for four calls in all, and part 8 `majority` again. No answer was lost or wrong |

**Two findings are open,** and neither check has been changed.

- **`minority`.** A voter that had been made deaf to its peers answered six calls. It was lagging, and so forwarding single calls to a neighbour's client port, which the rig does not cut.
  Its answers came at the moment when the majority resumed, and before it heard of the new leader, so we take them to be the majority's. They matched the model. That is still an exception to promise 4, and [the guarantees](../docs/guarantees.md) now state it.
  At ff6422b four more single calls were answered within 150 ms of a cut. Each replica had lately advised its clients to leave, which fits forwarding, but we traced none of these calls.
  Forwarding is new, so this is a step back from the promise. Either it must go, or a voter must hear from a majority before it hands back a forwarded answer.
- **`majority`, in the episode `leap`.** A voter is paused for half a minute, and three others are killed 300 ms after it resumes. It had been excused, so the cluster waited for one of the three.
  That is [the price of excusal](a-majority-that-serves.md), which came after this episode was written. The episode needs a reviewed replacement.

The simulator ran 101,000 new seeds at 71d4fbb, and two failed, both by not answering.

- Seed 284843 was a bug, and [is mended](bugs/first-release.md). A voter that heard nobody trimmed the only copy of some batches, behind its own damaged snapshot, while two of three disks were bad.
- Seed 230412 is the price of excusal again, since the simulator's last kills do not know of excusals. We did not find why an election stalled just before them.

At ff6422b all 101,000 passed. That changed the course of seed 230412 by accident, and cured nothing in it.

**On two cores, the tests no longer pass.** At 71d4fbb, on three shared machines of two cores, `cmd/rulebook/recovering` and `internal/proof/drill` ran into Go's limit of ten minutes for a package.
Nine other tests failed there, most or all because those machines had vendored sources and could fetch no modules.

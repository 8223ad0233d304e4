# An independent check of the core of release 1.4.0

By an independent check, by a model. It tested commit cc3e2b0b, unchanged, as separate processes, on fresh records.

**It found no lost, repeated or wrong answer, and no fork.** It saw two waits of 9 and 14 s after a rollback on starved cores, which are [described below](#waits).
An earlier round, on commit 4e40f639, found [one bug](#the-bug-of-the-earlier-round), which has been fixed.

## Method

Four runs, called storms, each had seven voters at three sites, an observer and an archiver. Each of those had its own network namespace, and its own ext4 disk on a loop device. Three voters were held to one, two and three cores.
Three storms ran side by side for ten minutes, on twelve cores that were far too few for them. A fourth ran for three minutes, on seven cores, with more upgrades.
One began on release 1.3.0 at level 4. It replaced each binary under load and faults, took one voter back and forth, and raised the level to 5. Two had rows of up to 40 KB.

A power cut shuts a disk down without flushing it, sometimes after a random part of its dirty pages was written. It also silences the machine, and deletes its witness. An unsynced test file was lost in all 177 cuts.

The rules were written for this check. Each result hashes all that came before it on its keys, so one lost, repeated or moved step changes the later answers.
Clients recorded every attempt, and sent copies by other protocols, to other replicas, at once or minutes later. Meanwhile an operator upgraded, rewrote, scheduled, repaired, rolled back and ran jobs.

The checker replays the archive's feed in its own model of calls, timers, jobs and conversions. It compares every answer, read, line of two live feeds and export with that, and the order of indexes with real time.
The model runs the same business functions as the rules, natively. It takes the indexes and times of versions and jobs from the cluster's lists, and checks those against the answers and against what the operator was told.
The harness gave the replicas' compiling threads the usual priority, since upgrades starved otherwise.

## Counts

| What | Count |
|---|--:|
| Requests | 1,805,637 |
| By HTTP/1.1, HTTP/2, single gRPC calls, gRPC streams and the Go client | 335,333; 335,834; 334,748; 414,203; 385,519 |
| Writes answered, and reads answered | 782,670; 194,597 |
| Copies that got their first answer again | 72,586 |
| Writes that ran though no answer came | 33,950 |
| Requests to a minority that was cut off, none of them answered | 10,231 |
| Lines run from files of calls, in 382 starts of the command, many of them killed | 78,109 |
| Timers, job steps and conversions in the feed | 359,022; 86,030; 22,448 |
| New versions: upgrades, schedules, repairs, rollbacks by hand, and by probation | 21; 7; 8; 5; 3 |
| Rewrites among those, and runs of jobs | 12; 16 |
| Lines of live feeds compared | 2,336,902 |
| Exports compared, from the cluster, backups and the archive | 21 |
| Digests read, at 186 indexes | 22,896 |

Of 54 files of calls, 52 were finished. The harness gave up on the other two after 40 tries, while stuck records awaited a repair. The lines that they had run were checked too.

| Fault | Times |
|---|--:|
| A minority killed, stopped cleanly, or paused | 3; 3; 4 |
| Every replica killed or stopped | 4 |
| A power cut of a minority, a majority, or every machine | 7; 3; 4 |
| A power cut of every replica, with old or empty disks on a minority | 3 |
| A further power cut while voters caught up | 3 |
| A minority cut off, or leaders cut off in turn | 3; 8 |
| A cut in one direction, a cut between two sites, or lost packets | 8; 5; 4 |
| Old, empty or damaged disks on a minority | 3; 2; 4 |
| Three old disks from before the raise | 1 |
| Three of the four voters that had answered forget, and meet three that were cut off | 5 |
| An empty disk behind a cut link | 7 |
| Hung disks, or full disks | 5; 2 |
| Wrong clocks on a minority, by 90 s to a day | 8 |
| The observer and the archiver lost | 5 |
| A voter moved, with a power cut in the middle | 3 |
| A binary replaced | 11 |

Each storm also ended with a power cut of every replica. In all, 25 disks were replaced by old copies, 20 were emptied, and 10 were damaged. The cluster always recovered with no override.

**Planted violations.** Twelve were planted in a copy of each record, and all 48 were caught: a lost write, a write that ran twice, a wrong read, an order against real time, a wrong version, a refused write that ran, a write after its deadline,
an answer from a minority, a repeated step, differing digests, a hole in the feed, and a lost job.

## Violations

There were none in the storms.

### Waits

Three times, no call was answered for over 3 s during a fault that should have left a majority. All three were in the storms that shared their cores.

- **14.2 s and 8.5 s.** Each began within 0.1 s of a rollback by hand, soon after voters had restarted, and as a network fault began. The likely cause is that the previous rules had to be compiled again, which the guarantees name as a cause of waits. That was not proved.
- **6.9 s.** The harness killed three voters while a fourth was still starting, so no majority was left.

In one storm, a repair also took six minutes and eight tries. Each try was a new module, and the harness killed it after 40 s, while restarting voters had yet to compile it.

The other gaps in those storms reached 1.6 s. In the storm that had cores of its own, the longest was 0.63 s. So this check neither confirms nor refutes that a lost leader costs under a second.

### Direct checks

There were also 118 direct checks, on quiet clusters, most of them of seven voters. All passed in the end. Two failed at first, on starved cores, and their scripts were run again in full:

- One sent a key again after seven minutes, when it was kept for five. That was the script's mistake.
- One asked which version ruled each index, and did not record the replies. The same data gave the right ones afterwards. The likely cause is an idle connection that the script did not reopen.

### The bug of the earlier round

When a probation's shadow was full, timers that shrank or deleted records made the digest depend on how a replica's cores had shared the work. With no fault at all, all seven voters forked and rebuilt. No caller got a wrong result.
A storm with large rows also forked, and its archive could not be replayed across that index. Commit 5e0f7dc2 fixed the bug. On cc3e2b0b its reproduction passed, with a paused voter of three and with seven voters and no fault.

## What was checked

| Subject | In the storms | By direct checks |
|---|---|---|
| Answers | An answered write survives. Reads and writes are linearizable. A minority answers nothing. A declined or failed call changes nothing | Statuses and codes of errors, malformed text, large integers, and a body that never arrives |
| Resends | A copy runs once, and gets the first answer. A certain refusal ran nothing. Deadlines hold. Keys are private to a name, and refused for other arguments | Other spellings, a removed method, and a successor's name |
| Files of calls | Each line runs once and in order, with right answers and counts | Other encodings, a bad line, and a reused key |
| Upgrades | One version for each index. Schedules come at their time. Rewrites, stuck records, repairs, kept rows, rollbacks and probation. Dry runs change nothing | Five of the rehearsal's blocks, malformed modules, wrong predecessors, voided and cancelled schedules, a jump in declines, and mending from kept rows |
| Timers and jobs | Each step runs once, in order, at its own time and under the right version. Failed ones are retried. No call sees an overdue row | An idle key's timer, and a job's id |
| Agreement | Equal digests on different numbers of cores, and across two releases | The sandbox's limits, no real clock, randomness or files, and the same module from the same sources |
| Recovery | Power cuts, and old, empty, damaged, hung and full disks. Logged time stayed within 0.12 s of the true time | A lost site, the patience, `vouch`, `lost`, `rejoin` and `salvage`. A voter of three caught up from two million commands behind |
| Getting data out | The feed has each write and step once, and resumes anywhere. Exports, backups and the archive equal the model | Past states by index, time and version. `verify` finds damage. Restores |
| Voters and releases | Moves under faults, the roll from 1.3.0, and the raise | Adding and removing voters. Release 1.3.0 refuses a disk of level 5 |
| Access and quotas | | Permissions, revocation, rotation, observers' relays, and a full quota of records |

## What was not checked

- **Size and speed:** 30 million balances, 60,000 commands a second, 1,000 machines, and any target for latency. The storms had at most 8,000 keys, and began under 1,000 calls a second. The sites had no delay between them.
- **Load:** fairness in an overload, limits on connections, short memory, the quotas of receipts, and full quotas during faults.
- **Faulty hosts:** a host that cannot run a version, corrupted memory, `resolve`, other processors, and disks that lie about a sync.
- **Rules:** the rehearsal's other blocks and most of its warnings, the forms of sheets, tables and timers that come and go, modules in other languages, and the test kit.
- **Other programs:** Kafka, S3, Lanterna and its gateway, the console, the alerts, containers and `bootstrap`.
- **Older data and clients:** levels below 4, and Go clients of earlier releases.
- **Stolen keys,** and the open bugs that the README lists.

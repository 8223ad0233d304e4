# The tail, and the hosts

**The problem.** After [the state machine began to use every core](four-times-the-peak.md), the worst window of a full-size rewrite was 84 and 64 ms, where the older code had had 42 to 52.
Those runs were on different machines, so we did not know whether we had made it worse.

Our machines are virtual, and their hosts take processor time from them for other tenants. Linux reports that as *steal*, which we give in cores, of the 8 that a machine has.
Unless we say otherwise, a run has 30 million accounts on seven such machines, and every answer was checked. To fit in more runs, most stop the load at 190 s and not at 370.

## It was not a regression

Old and new code took turns on the same machines, at 60,000 commands a second. Two of the three machines of the load had only 4 cores, which adds a few milliseconds on both sides.

| Seed | Code | Worst window | p99 of the rewrite | Slowest command | Rewrite |
|--:|---|--:|--:|--:|--:|
| 41 | 6f13989 | 37 ms | 35 ms | 112 ms | 85 s |
| 41 | 68267a2 | 38 ms | 36 ms | 189 ms | 46 s |
| 42 | 6f13989 | 70 ms | 49 ms | 230 ms | 92 s |
| 42 | 97c3ae1, before a rebase | 43 ms | 38 ms | 187 ms | 45 s |

The same old binary had 37 ms, and a quarter of an hour later 70. We ran two pairs, and not three.
In the last run one replica lost touch with four others for 0.7 s, with no fault of ours. It refused 16 commands, which were retried, and raised an alarm, which the drill counts as a violation.

## Where the slow commands come from

A trial build logged each second how long commands had waited to be executed and then to be released, and saved an execution trace whenever a batch waited over 28 ms.

| Cause | How we knew | What we did |
|---|---|---|
| The gap that a replica asks its clients to leave between messages | Clients waited about 10 ms longer than their replicas said, most of all with a site lost | [Bounded it](front-door.md#a-gap-that-cost-more-than-it-saved) |
| A replica whose host takes a core or more | Its batches waited up to 16 ms in an average second, against 5 to 8 ms elsewhere | Nothing new. It already sends its clients away |
| One machine's network standing still, for 60 to 600 ms | Commands waited to reach the log, while no replica was slow to execute | Nothing. Clients leave a follower, but all of them wait for the leader |
| Go's collector | It was marking, for about 26 ms, in three of the four traces from a rewrite | Nothing. It runs every 20 s, and by our estimate delays 0.3% of commands at most |

## Three changes that gained nothing

The trial build changed its method every 4 s, during two rewrites at 120,000 commands a second on cold keys. Each figure is the median p99 of 15 to 21 seconds, in ms. These runs were not checked.

| Method | On noisy machines | On quiet ones |
|---|--:|--:|
| As it is | 41.2 | 35.3 |
| No gap unless it merges a fifth of the messages | 41.8 | 34.6 |
| That, and three workers converting ahead, and not seven | 41.4 | 36.5 |
| Those, and four workers executing, and not eight | 42.6 | 34.9 |

We had guessed that fewer workers would be held up less often by a host that takes a core away. The two columns differ by more than any two rows, so we kept none of these.

## The headline follows steal

These are all the other runs of a rewrite at 60,000 a second through the Go client. *Readers* are a reader of the feed, the Kafka exporter and the archiver, on machines of their own.

| Code | Machines | Readers | Steal on the worst replica, and the median one | Windows before any upgrade | Worst window | Rewrite |
|---|---|---|--:|--:|--:|--:|
| 8d54ea3 | First set | Yes | not recorded | 36 to 37 ms | 44 ms | 46 s |
| a0dff2e | Second | No | about 1.5, 0.4 | 36 to 39 ms | 47 ms | 50 s |
| a0dff2e | Second | Yes | about 1.5, 0.1 | 33 to 38 ms | 66 ms | 45 s |
| a0dff2e | Second | No | about 2.2, 0.4 | 35 to 40 ms | 78 ms | 71 s |
| a0dff2e | Second | Yes | about 3, 2.3 | 97 to 114 ms | 116 ms | 156 s |
| a54a579 | First | No | about 3.3, 1.5 | 59 to 73 ms | 74 ms | 157 s |
| a54a579 | First | Yes | about 1.8, 1 | 65 to 137 ms | 77 ms | 58 s |

So the three pairs give 1.4, 1.5 and 1.04 for the cost of readers, where 1.1 is allowed. **They show neither that it is met nor that it is missed,** since the hosts changed more between two runs than that.
In the first of those with readers, the checker also read the feed, on a machine that it shared with a third of the load.
The second run with readers failed the drill: the archiver had started before the cluster served, which raised alarms for 0.1 s. We saw only the end of its list of violations.

## Losing a site

`site-loss-30m.json` cuts off site A for 50 s, at 120,000 commands a second. The cut itself reaches the machines over about 200 ms.

| Code | Windows before the fault | Gap | Worst window while degraded | Caught up after its return |
|---|--:|--:|--:|--:|
| edf061e | 36 to 49 ms | 740 ms | 89 ms | 23 s |
| 7cb3ec1, with 2.5 and 3 cores stolen from two machines of the load | 80 to 154 ms | 887 ms | 152 ms | 138 s |
| a54a579, with 1.5 stolen from one of the four voters, and later 3.8 from a machine of the load | 36 to 51 ms | 963 ms | 142 ms | 29 s |

The distances alone cost site A's clients 40 ms then, and with no sweep and a small state the p99 is about 62 ms.
In the last run, the windows while the site was away were 69 to 85 ms. The 142 ms is the window in which the lead went back to site A, half a second after its first voter served again.
That hand-over is ours to make cheaper, and we have not.

A run of `failover-30m.json`, cut to 200 s (a0dff2e), had gaps of 702, 785 and 499 ms and degraded windows of at most 78 ms. A replica's machine was lost during its check, so it is unchecked.

A fourth run of `site-loss-30m.json`, at a324507, had a gap of 542 ms and caught up in 19 s. Ten of its thirteen degraded windows were within 81 ms, and three were 105 or 106 ms. The last of those was again the site's return.

## The last runs

These are of commit a324507 and of the whole workload file. Fixes for stalls, the archive and the gateway came after it.

| Run | Machines | Steal on the worst replica, and the median one | Worst window (and sliding) | p99 of the rewrite | Slowest command | Rewrite |
|---|---|--:|--:|--:|--:|--:|
| 60,000/s, seed 81 | Third set | 3.0, 0.7 | 68 ms (69) | 52 ms | 285 ms | 104 s |
| Its control, for 190 s | Third | not recorded | 91 ms | 52 ms, of the whole run | 146 ms | |
| 60,000/s, seed 82 | Third | 2.0, 0.4 | 78 ms (80) | 63 ms | 184 ms | 56 s |
| 60,000/s, seed 83 | Fourth | 1.1, 0.5 | 44 ms (75) | 40 ms | 170 ms | 48 s |
| 120,000/s on cold keys, for 180 s | Fourth | not recorded | 86 ms | 61 ms | 177 ms | 123 s |
| 60,000/s over Diameter, for 190 s, with a window of 209 ms before any upgrade | Fourth | not recorded | 173 ms | 66 ms | 314 ms | 51 s |
| `peak-30m.json`, 240,000/s on cold keys | Fourth | not recorded | 81 ms | 53 ms | 163 ms | 70 s |

**The control, with no upgrade at all, had a worse window than either rewrite on its machines.** Seed 82 had windows of 54 to 82 ms before its first upgrade.
So we cannot show the 50 ms on these hosts, and neither can we show that the rewrite is what misses it. That needs machines whose cores are their own.
One thing here is ours: the rewrite took longer at 120,000 a second than at 240,000. The sweep gives way to any voter that keeps its clients waiting, even when its host is the cause and giving way cannot help.

## Restoring, and getting the data out

One run of 19 minutes at 60,000 a second (8d54ea3) had all three readers. We killed the voters and deleted their disks 13 s before the archive's next snapshot was due, with a second rewrite in the log to replay.
One voter's machine had been lost by accident a few minutes earlier. A majority of the new cluster served after 259 s, and no answered command was missing.
The 29,987,741 accounts that had no write in flight all matched the model. Checking its 68 million commands took over 8 minutes and nearly all of a machine's 32 GiB.

| | Lag, p99 | Catching up after 30 s away | The same, with 2.3 cores stolen from the replica that they read |
|---|--:|--:|--:|
| A reader of the feed | 46 ms | 560,000 to 650,000 writes/s | about 175,000 |
| The Kafka exporter | up to 72 ms in a second | 430,000 to 500,000 | about 130,000 |
| The archiver | 0.6 s | not recorded | about 600,000 commands/s |

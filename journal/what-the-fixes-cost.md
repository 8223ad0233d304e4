# What the fixes cost

For release 1.2.0, we ran two workloads on one machine of 32 cores, with 1.1.0 (commit 1ae3293) and the mended code in turn, three times each. No run had a violation or an unanswered command.
The figures are in the order of the runs. The host held up the first pair of each workload the most.

| `rewrite-5m.json`, against commit c89741b | 1.1.0 | Mended |
|---|--:|--:|
| p50, in ms | 18.9, 17.5, 17.2 | 20.2, 18.7, 17.9 |
| p99 | 39.6, 32.1, 31.0 | 39.4, 35.2, 33.4 |
| p99 of writes in the worst five seconds | 129, 44, 40 | 50, 65, 52 |
| Longest wait | 258, 83, 73 | 102, 110, 92 |
| From submitting v3 to its activation, in s | 1.15, 0.87, 0.84 | 1.37, 1.38, 1.31 |
| The rewrite | 34.8, 34.2, 34.1 | 34.8, 34.7, 34.6 |

| `failover.json`, against commit 548f3f7 | 1.1.0 | Mended |
|---|--:|--:|
| p50, in ms | 65.5, 35.3, 32.2 | 44.9, 38.1, 35.6 |
| p99 | 418, 84, 80 | 137, 91, 86 |
| p99 of writes in the worst five seconds | 686, 284, 320 | 324, 348, 337 |
| The gap when the leader is killed | 561, 274, 338 | 610, 282, 373 |
| When its site is cut off | 611, 385, 458 | 565, 453, 502 |
| When it is paused | 657, 454, 507 | 523, 578, 510 |

In the quieter pairs, the mended code's p50 and p99 are 4 to 11% higher, its worst five seconds up to 46% higher, and an upgrade takes half a second longer to compile.
We did not split that by cause. The likely ones are that the log's files are no longer reused (a median save went from 0.36 to 0.54 ms), that one goroutine compiles, and that Lanterna's rules do more.
The last few fixes came after these runs.

## A later measurement

We ran the first workload again in the same way, against commit fb73570, which has more of the fixes. These are all six runs, and none had a violation or an unanswered command.
The host held up the first run of 1.1.0: its cores waited for 76 s in all, against less than 4 s in each of the others.

| `rewrite-5m.json`, against commit fb73570 | 1.1.0 | Mended |
|---|--:|--:|
| p50, in ms | 19.7, 17.1, 17.3 | 18.4, 17.9, 17.9 |
| p99 | 39.0, 31.3, 31.6 | 34.3, 34.1, 34.6 |
| p99 of writes in the worst five seconds | 211, 42, 42 | 53, 60, 98 |
| Longest wait | 341, 79, 77 | 80, 134, 212 |
| From submitting v3 to its activation, in s | 1.16, 0.82, 0.86 | 1.27, 1.40, 1.33 |
| The rewrite | 34.9, 33.9, 33.7 | 34.7, 34.7, 34.7 |
| Cores of the busiest replica | 2.51, 2.54, 2.40 | 2.61, 2.57, 2.61 |
| Peak memory of the largest replica, in GB | 3.20, 3.22, 3.15 | 4.18, 3.30, 3.27 |

In the last two pairs, the mended code's p50 is 3 to 5% higher, its p99 is 9% higher, and an upgrade takes half a second longer, much as before.
Its worst five seconds are 1.4 and 2.4 times as slow, which is worse than before, although its cores hardly waited for the host. We did not find the cause of that, or of the 4.18 GB in its first run.

## A third measurement

We ran both workloads in the same way against commit 88f114b. These are all twelve runs, and none had a violation or an unanswered command.
The host held up the first pair of `failover.json`, and nearly every run of `rewrite-5m.json`, as the first row of each table shows.

| `failover.json`, against commit 88f114b | 1.1.0 | Mended |
|---|--:|--:|
| The cores' wait for the host, in s | 256, 4, 1 | 270, 1, 1 |
| p50, in ms | 45.7, 34.7, 30.5 | 50.4, 34.3, 34.2 |
| p99 | 135, 85, 72 | 201, 83, 84 |
| p99 of writes in the worst five seconds | 372, 354, 288 | 336, 292, 325 |
| Longest wait | 632, 601, 479 | 574, 475, 544 |
| The gap when the leader is killed | 361, 403, 304 | 407, 230, 336 |
| When its site is cut off | 524, 569, 356 | 520, 418, 481 |
| When it is paused | 607, 446, 456 | 550, 454, 532 |
| From submitting v3 to its activation, in s | 1.60, 0.95, 0.90 | 1.84, 1.46, 1.56 |
| From then to the end of its rewrite | 70.6, 48.4, 47.3 | 108.9, 48.9, 49.6 |
| Peak memory of the largest replica, in GB | 4.16, 4.04, 4.05 | 4.24, 4.14, 4.17 |

In the two quiet pairs, the mended code's p50 is 1% lower and 12% higher, and its p99 is 2% lower and 16% higher. Its gaps are shorter in some cases and longer in others.
In the first pair, v3's rewrite was still running when the site was cut off, and it took the mended code 38 s longer. We did not find out how much of that is the host's doing.

| `rewrite-5m.json`, against commit 88f114b | 1.1.0 | Mended |
|---|--:|--:|
| The cores' wait for the host, in s | 1,518, 184, 8 | 840, 87, 52 |
| p50, in ms | 59.5, 22.8, 17.9 | 43.9, 20.9, 20.5 |
| p99 | 311, 52.0, 33.0 | 105, 45.1, 39.9 |
| p99 of writes in the worst five seconds | 462, 80, 41 | 145, 70, 62 |
| Longest wait | 608, 132, 75 | 267, 137, 88 |
| From submitting v3 to its activation, in s | 1.92, 1.12, 0.80 | 1.86, 1.57, 1.44 |
| From then to the end of its rewrite | 79.5, 35.0, 34.4 | 59.1, 34.8, 34.8 |
| Cores of the busiest replica | 2.12, 2.51, 2.62 | 2.32, 2.62, 2.58 |
| Peak memory of the largest replica, in GB | 3.39, 3.19, 3.42 | 3.43, 3.30, 3.56 |

The six runs' p50, p99 and worst five seconds rank exactly as their waits for the host do, so they cannot tell what the fixes cost.
In the quietest pair, the mended code's p50 is 15% higher, its p99 is 21% higher, and its worst five seconds are 1.5 times as slow, but its cores waited six times as long.
In the last two pairs of both workloads, an upgrade takes about half a second longer, as before, and a replica's memory is 2 to 4% larger.
The fixes after 88f114b, some of them to Lanterna's rules, are not measured.

## The last fixes

These came after fb73570, so only the third measurement includes them. Their entries record the following.

**Formats.**

- Results change at level 3 for [resends in another spelling](bugs/protobuf-zero-makes-a-resend-id-reused.md), [reads at a full quota](bugs/full-quota-refuses-reads.md), [the rollback of a repair](bugs/repair-cannot-be-rolled-back.md), [a resume](bugs/accepted-conversion-is-suspect-again.md), and schedules that [wait](bugs/schedule-lapses-needlessly.md) or [outlast a failed probation](bugs/schedule-lapses-unannounced.md).
- Release 1.1.0 ignores [the voters' notes on archives](bugs/new-disk-keeps-no-log-for-an-archive.md) and [an archive's folder of dates](bugs/keep-follows-wrong-clocks.md). The status gains `seekers` and `heard_archives`.
- Kafka's cursor [gains a header](bugs/kafka-added-partitions-drop-charges.md), a restored cluster's id [gains a suffix](bugs/unnamed-reader-misses-a-restore.md), and `salvage` writes [a second file](bugs/salvaged-tail-reaches-no-reader.md), which is binary.
- Lanterna's accounts and reservations [gain fields](pools-of-cover.md).

**Availability.**

- After a repair is rolled back in mid-migration, calls that need an unconverted record are refused until another repair.
- A schedule that waits for votes takes effect late.
- An archive gives no results under a later history's name [until that history has sealed them](bugs/archive-feed-names-a-replaced-result.md).
- Once a voter has been removed, `revoke` [takes 13 s](bugs/revoke-does-not-wait-for-a-removed-voter.md). With the cluster down, an archiver [takes 3 s longer](bugs/stopped-archiver-gives-up-too-soon.md) to stop.
- `salvage` [needs `--from`](bugs/salvage-prefers-an-abandoned-history.md), and `vouch` [needs `--force`](bugs/second-vouch-passes-over-an-observer.md), where histories contradict each other. `archive --retire` must reach the learners too.
- Partitions that are added to a Kafka topic get no keys, and a restored cluster refuses readers that resume without a history.
- For up to 300 s, Lanterna may hold money that nobody will use, so a nearly empty account [gets 4012 early](bugs/idle-report-leaves-a-stale-grant.md).

**Time and room.**

- Finding a resend's canonical form took 3 ms for a list of 60,000 zeros. A flood of those raised another caller's median wait from 4 ms to between 167 and 315 ms.
- A file of calls with replies of 60 KB [took 13 to 19 s](bugs/batch-loses-large-answers.md), where it had taken 10 s. It stands still for 2.5 s if its replica freezes.
- A Diameter request of a session that holds a reservation [takes 1,536 more fuel](bugs/longest-request-runs-out-of-fuel.md) for its tables, and 24 KiB of the arena.
- An archive keeps more than `--keep`, by the time during which no archiver ran.

## Other costs

Other costs are in each bug's entry, and those that an operator meets are in [the changelog](../CHANGELOG.md). The largest is in availability: after a machine dies in silence, a power cut waits for it until it is removed.

## The fixes after 1981128

We compared commit 1981128, not 1.1.0, with c58b02c, in turn on one machine of 32 cores. Each run was `demo.json`, and then `call --batch --answers` against three replicas of `rulebook dev`,
since they now [remember a sequence's latest answers](bugs/batch-loses-answers-at-a-failure.md). The file opened 100,000 accounts and made 900,000 top-ups.
These are all six runs. None had a violation or an unanswered command, and each file got its million answers.

| | 1981128 | c58b02c |
|---|--:|--:|
| The cores' wait for the host, in s | 8, 13, 3 | 6, 3, 6 |
| `demo.json`: p50, in ms | 15.6, 15.6, 15.4 | 15.5, 15.5, 15.6 |
| p99 | 31.2, 29.6, 28.9 | 28.6, 28.3, 28.9 |
| p99 of writes in the worst five seconds | 49, 34, 36 | 39, 32, 37 |
| Longest wait | 84, 62, 64 | 67, 57, 57 |
| The file: thousands of calls a second | 56.5, 55.4, 65.5 | 49.7, 57.4, 52.7 |
| Peak memory of the largest replica, in MB | 400, 399, 398 | 405, 400, 398 |
| Of the second largest | 319, 321, 308 | 352, 346, 342 |
| Of the smallest | 309, 310, 300 | 347, 346, 340 |

`demo.json` shows no cost, but it sends only 5,000 commands a second. The file's median rate is 7% lower: pair by pair, it is 12% lower, 4% higher and 20% lower. The ranges overlap, so three pairs do not settle that cost.
The largest replica's memory is about the same, and the other two take 25 to 40 MB more in every pair. We did not split either by cause, or try large replies or many files at once, which can fill the 64 MiB for answers.

## All the fixes up to a9152b7

We compared 1ae3293 with a9152b7 once more, in alternating runs on one machine. Only this summary of the runs was kept.
p50 was 4 to 6% higher, and p99 8 to 9%. The worst five seconds were 1.4 to 1.7 times as slow, and an upgrade took 0.6 s longer.

## The fixes of release 1.3.0

We ran `rewrite-5m.json` on 27c786c7 and 160c7105 in turn, on one machine of 32 cores. These are all six runs. Each checked its 6,000,000 answers, with no violation, refusal or election.

| | 27c786c7 | 160c7105 |
|---|--:|--:|
| The cores' wait for the host, in s | 17.4, 1.6, 1.0 | 2.9, 1.5, 1.9 |
| p50, in ms | 20.2, 18.3, 18.0 | 18.4, 18.2, 18.2 |
| p99 | 45.8, 34.8, 34.2 | 34.9, 33.8, 34.8 |
| p99 of writes in the worst five seconds | 248, 99, 68 | 75, 62, 71 |
| Longest wait | 438, 156, 113 | 143, 117, 158 |
| A price change, in s | 1.7, 1.4, 1.4 | 1.4, 1.5, 1.4 |
| The rewrite, from its submission | 37.1, 36.2, 36.0 | 36.0, 36.1, 36.1 |
| A replica's cores | 2.63, 2.60, 2.61 | 2.55, 2.62, 2.60 |

They show no cost and no gain: the first run met a busy host. Two of the new runs miss the worst window's 70 ms. We did not measure the capacity, or a cluster at level 3, where each module is compiled twice.
Timed by hand, a rehearsal of new prices takes 2.6 s where it took 1.9, and the Kafka exporter's worst lag is 225 ms where it was under 85.

One run of the mended code with `--via gy`, on another such machine, also had all 6,000,000 answers right and none refused. Its p99 was 46 ms, its worst window 64 ms, and its rewrite 35 s.

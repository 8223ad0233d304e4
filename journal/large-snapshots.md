# Snapshots of 100 million accounts

**The problem.** Such a state has 30 GB, and its file 22. One goroutine walked it and another compressed it, which took 100 s, while every write left an old record in memory.
The period came to 640 s, so a restart at 300,000 commands a second would have replayed for minutes. And the sweep was about to lose the cap that kept it behind a snapshot.

All figures are from shared virtual machines, where repeats differ by a third. `BenchmarkSnapshot` in `internal/proof/replay` gives those of the next three sections. *Before* is b6bf7d19.

## The roofline

A record has 314 bytes. Copying and hashing it takes about 0.15 µs, and s2 takes 0.42 to make it 28% smaller. This disk writes 1.1 GB/s in synced runs of 4 MiB, and 0.75 in runs of 1 MiB.
So three or four cores fill the disk, and 100 million accounts cannot be written in less than about 20 s.

## Writing

A view is cut into pieces of 256 KiB. One goroutine copies, hashes and compresses a piece while it is in that core's cache, and the caller writes the pieces in order.
Receipts have no index by position, so the caller walks their lengths to find the cuts. The format already allowed blocks shorter than 1 MiB. The file grows by 0.3%.

| 10 million accounts on 16 cores, in seconds (processor-seconds) | Before, one run | After, two runs |
|---|--:|--:|
| Encoding, with no disk: the pieces by themselves | 5.40 (6.9) | 0.53 (7.5), 0.53 (7.6) |
| Saving | 6.48 (8.7) | 1.83 (8.5), 1.89 (8.5) |
| Loading, from the disk | 2.68 (10.0) | 1.12 (5.3), 1.14 (5.1) |
| 6 million receipts: encoding | 0.41 (0.6) | 0.10 (1.1) |
| Loading them | 0.93 (1.9) | 0.32 (2.0) |

Saving is now at the disk's speed. Taking the view took under a millisecond, before and after.

Files now go past the kernel's cache, with direct I/O. These are medians of three alternating runs with 3 million accounts, on a busy host:

| Seconds (processor-seconds) | Before | Pieces, through the cache | With direct I/O too |
|---|--:|--:|--:|
| Saving, on one core | 4.63 (2.73) | 2.83 (2.24) | 2.24 (1.83) |
| On two | 2.10 (2.39) | 1.45 (2.38) | 1.43 (2.09) |
| Loading, on one core | 1.06 (0.88) | 2.20 (2.20) | 1.27 (0.94) |
| On two | 0.94 (1.66) | 1.24 (2.39) | 0.65 (1.04) |

A load through the cache took from 0.9 to 3.9 s on one core. We believe that this depends on whether the host had already backed the cache's memory.
So its best case beats direct I/O, which took 1.2 to 1.6 s. A replica that restarts twice in a row no longer finds the file in the cache either.

A quick disk gets up to 8 MiB for each sync, as long as that takes under 4 ms. We measured that only with `dd`, above.

**We meant to halve the processor's cost, and cut it by an eighth on two cores, a third on one, and not at all on 16.** Compression is most of what is left:

| Encoder | Size | ns a byte |
|---|--:|--:|
| s2, in blocks of 1 MiB | 0.699 | 1.49 |
| **s2, 256 KiB** | 0.701 | 1.38 |
| s2, 8 KiB | 0.770 | 1.18 |
| Snappy, 256 KiB | 0.703 | 1.55 |
| Our own, for s2's format, probing every fourth byte without branches (commit 1deeee46) | 0.761 | 1.01 to 1.59, mostly 1.15 |
| The same, skipping a hit that follows another | 0.792 | 0.72 to 0.99 |

We had guessed 0.3 ns for our own. A sixth less time does not pay for a larger file and a hand-written encoder in front of all our data.
Not compressing would save the most, but makes the file 43% larger, and the disk and the network are the limits at this size. We did not build that.

## Loading

Records were already filled on all workers. They now take their pages without the pool's lock, and more blocks are expanded ahead. We did not measure those two by themselves.
Receipts were hashed, counted and filed on one goroutine. That now only copies them, while others check the round before, and index the one before that.
It still costs 54 ns a receipt, or 5 s for five minutes of keys at 300,000 a second.

## When a sweep overtakes a snapshot

A view keeps what the sweep replaces until it has passed it, so a fast sweep could double the memory.

| Option | Verdict |
|---|---|
| Cap the sweep, as before | It holds every rewrite to the pace of a snapshot, even while none is written |
| Report the memory to the governor | One slow disk would slow the whole cluster's rewrite. It does nothing for an observer, or for a replica that replays |
| No snapshot during a sweep | A long migration would leave the log, and so a restart, without a bound |
| **Speed up with the memory held, and give up at an eighth of the state** | Local, and bounded even if the disk hangs |

We built only the last. Each sixty-fourth of the state that is held adds the usual pace once more, so the snapshot settles at the sweep's speed, and takes no more than it must.
Giving up needed a `Close` that does not wait for the disk: each step of a piece now holds a lock by itself.

We ran one real voter with 4 million accounts, whose syncs took 100 ms longer. The sweep took about 10 s, and two snapshots were given up.
The state's memory rose from 1,440 to 1,840 MiB, the larger layout included. The next snapshot began as the sweep ended.

## What is derived

[docs/sizing.md](../docs/sizing.md#snapshots-and-the-log) has the rules. We chose them so that next to nothing changes for 30 million accounts on seven voters of 8 cores, where the old constants had been measured.

**The period** goes by the time for which the machine has worked, and not by a count of commands, since that includes sweeps and holds for any rules. It errs high, because a replay has larger turns.
The period is chosen afresh at each tick, as the longest whose next turn comes in time. So a change of period cannot put a snapshot off, and it needs no hysteresis.
It never has three of seven voters writing at once, since the leader goes at the pace of the fifth fastest. That outranks the time of a restart.

**The bytes in flight** to a voter are 128 KiB for each worker, and at least 1 MiB. The plan was 4 MiB on 16 cores. But [4 MiB tripled the waits](separate-machines.md#a-sites-return-cost-more-than-its-loss) when a site returned,
and by that entry's figures 2 MiB carries 1.5 million commands a second over 30 ms. We did not measure this.

**A wiped voter** copied twice, for two reasons. The simulator showed both, with the times of 100 million accounts divided by twenty, at 60% load. The times below are scaled back up.

| | A copy of 75 s | A copy of 220 s |
|---|---|---|
| With only 4 GiB of log kept for it | One copy, 327 s | Five copies in 900 s, and no state yet |
| With its first copy's time not counted against [a shortcut](catching-up.md) | Two copies, 327 s | Two copies, 691 s |
| **With both changed** | One copy, 327 s | One copy, 691 s |

Three real voters with 4 million accounts shared three cores with their load of 20,000 commands a second. One was wiped as a rewrite began, copied once, and caught up in 21 and 22 s in two runs.
27c786c7 also copied once, and took 31 s. So that size is too small to show either fault, and other changes share in the gain.

## The tools

We timed the real commands on one voter with no traffic, once each, on 32 cores. Their files were in memory, and the voter's were on a disk.
The host took cores away during the runs marked *, so their wall times are too long. Each figure is seconds (processor-seconds), and the command's memory.

| | 3 million, 27c786c7 | 3 million | 10 million, 27c786c7 | 10 million* | 100 million* |
|---|--:|--:|--:|--:|--:|
| `restore` | 3.5 (4.7), 1.1 GiB | 2.1 (5.8), 1.4 GiB | 10.4 (14), 3.4 GiB | 5.6 (21), 3.6 GiB | 91 (179), 31.9 GiB |
| `serve`, until it answers | 1.6 | 1.9 | 2.9 | 3.8 | 32 |
| `upgrade --dry-run` | 9.2 | 5.7 | 19.6 | 16.1 | 18.9 |
| `backup` | 5.7 (4.7), 1.1 GiB | 4.9 (3.9), 0.12 GiB | 16.8 (14), 3.4 GiB | 21.9 (19), 0.12 GiB | 281 (267), 0.13 GiB |
| `export` from a backup, to `.zst` | 1.7 (37), 1.2 GiB | 2.1 (40), 1.4 GiB | 4.3 (114), 1.3 GiB | 20.3 (178), 1.6 GiB | |
| `archive --snapshot-rate 4GB`, until it is ready | 6.8 (8.7), 1.1 GiB | 5.8 (9.5), 1.3 GiB | 20.2 (30), 3.4 GiB | 21.2 (37), 3.6 GiB | |
| `verify` | 1.4 (2.2), 1.1 GiB | 1.6 (2.7), 1.3 GiB | 3.1 (6.2), 3.4 GiB | 3.4 (8.1), 3.5 GiB | |

The last run reached our limit of time during the export. These runs show no gain in loading, unlike the benchmark.

We also read the tools for limits that 22 GB would meet:

- **The archiver** moves a snapshot up to four times in each period of 600 s. At 64 MB/s each move would take 344 s. Its rate now grows with the state that it holds. Its first copy, and a load after its restart, still go at 64 MB/s.
- It got 256 KiB of log in each round trip, which from 10 ms away is about what 600,000 commands a second make. It now gets 1 MiB once it is 250 batches behind.
- **A backup** was loaded in order to check it. It is now checked as a stream, like the archive's snapshots. So it no longer proves that this host can compile the rules.
- An export, and the check of a snapshot, held all the kept receipts. They now only add them up.
- **A rehearsal** samples 2 GiB, whatever the state. It no longer stops at three cores.
- An S3 upload has room for 156 GiB. The timeouts that we found all measure a stall, and not a whole transfer. We found no 32-bit count.

# When to write a snapshot

**The problem.** Snapshots took 2 µs of every command's 29, and wrote 3 to 6 TB a day. At 30 million accounts four voters wrote at once, where the manual allowed two.
We wanted a fifth of that processor time and of those bytes, at 60,000 commands a second. Release 1.4.0 writes one every 40 s with 5 million accounts, and every 160 s with 30 million.
A restart of all replicas must still take under 20 s with 5 million, where seven voters share 32 cores and one disk, and under 120 s with 30 million on 8 cores.

**The result is a miss.** The cost falls to about 0.7 with 5 million accounts, and to 0.22 with 30 million. The speed of a replay limits both. A quiet cluster's falls to between a seventh and a thirteenth.
Those figures follow from the rates below. We ran no full hour, and no seven voters of 30 million.

## Three designs

A snapshot of 500,000 accounts and 360,000 receipts was encoded in pieces of 256 KiB, twice, on a busy machine. Copying and hashing it took 0.8 ns a byte before that.

| Encoder | Size | ns a byte |
|---|--:|--:|
| None | 1 | 0.09, 0.15 |
| **s2** | 0.709 | 1.84, 1.80 |
| s2's better mode | 0.672 | 4.6, 6.1 |
| zstd at its fastest | 0.578 | 9.4, 7.8 |

We also counted the accounts that the main workload changes.

| Changed within | 10 s | 40 s | 80 s | 150 s |
|---|--:|--:|--:|--:|
| Of 5 million | 7% | 25% | 43% | 65% |
| Of 30 million | 1.3% | 5% | 10% | 17% |

| Design, by itself | Processor time, at 5 and 30 million | Bytes | A restart |
|---|--:|--:|---|
| Compress only where the disk needs it | 0.35 | 1.41 | Reads 41% more, from a disk that is already its limit |
| Save only what changed, with the new receipts, and everything every tenth time | 0.37, 0.28 | The same | Loads up to four times as much |
| **A period that follows from the restart** | 0.7, 0.22 | The same | Longer, up to the limit |

The first two rows are computed from the tables, and we built neither. Half of the traffic goes to cold accounts, so saving the changes costs about 11 MB/s however often it is done, which is already over a fifth.
It would also need a new format, and a chain of files to copy and to check. Leaving out compression on top of the period would meet the aim for processor time, and take us further from that for bytes.
It would save 0.04 of a core, and shorten the period by slowing the load.

## How long a restart takes

**We guessed that a replay would run at 500,000 commands a second. It runs at 235,000 to 340,000.** On 8 cores it keeps only four busy, since each block waits for its busiest account, and is then committed.

The old reckoning was the time for which the machine had been working. That is two to three times too long, and says little now that the machine wakes only as many workers as it needs to keep up.
So each turn is scaled by the workers that shared it, on the assumption that a fifth of the work cannot be shared. A sweep's records are converted between the turns, and count as much as loading them.

| All replicas were killed | Load, s | Replay, s | Reckoned, s | Longest wait, s |
|---|--:|--:|--:|--:|
| Seven voters of 5 million, just after a snapshot* | 5.9 to 6.4 | about 14 | 12.0 | **22.8** |
| The same, with 95% of a rewrite done* | 4.8 to 5.1 | about 10 | 11.7 | 17.8 |
| One voter of 2 million on 8 cores, after a rewrite* | 0.6 | 20.4 | 23.5 | 25.3 |
| One voter of 30 million on 8 cores, with 79% of a rewrite done | 9.7 | 14.2 | 20.7 | about 28 |

Each row is one run, and a wait includes the second for which the replicas stayed down. The first two are from a separate quiet machine of 32 cores, and the others from a busy one.
In the rows marked *, a sweep counted twice as much as now, and the aim was longer: 16 s for the first two, which gave a period of 100 s.

The first row missed the 20 s, and a moment earlier it would have had 15.9 s to replay, a tenth more than was allowed. So **the aim is 10 s.**
That allows 8.4 s of reckoned replay, and by that row a wait of 18.6 s at worst, or 19.6 with the same excess. The period comes to 58 s. We did not repeat the run with that aim.
A lone load takes 2 s there, so the shared disk costs 4 s of the 20. In that run an empty voter caught up in 13 s.

With 30 million accounts, a second of traffic was reckoned at 0.21 s. An aim of 110 s then gives a period of 720 s, and a restart of at most about 95 s.
The disk holds two files of 6.5 GB and under 2 GB of log.

**Only a majority must have replayed.** The voters' snapshots are evenly spread in age, so the fourth newest of seven is what counts, and the period can be 7/4 as long. Without that there would be no gain at 5 million.
The price is that a voter which restarts alone has up to that much more to replay, unless it copies a newer snapshot. In the first row the last voter served 10 s after the majority.

**A short aim must not cost more than it used to.** At twice the rate it would ask for a snapshot every 24 s, and in an overload every 10. So below 110 s the old cost of 40 MiB/s is the limit.

## Why four wrote at once

Turns came from the clock, and each voter halved its period if a restart would be long, unless its last snapshot had taken so long that three would overlap.
The busy cores in that run show the voters beginning about 11 s apart, which is a period of 80 s, and writing for 30 s. We infer that they went by an earlier snapshot of the growing state, or by a guess of 20 s.
A snapshot that had been given up for a sweep was also due on every voter at the sweep's end.

No guess decides that now. A voter [waits while two others have older snapshots](../internal/replica/state/turn.go), which their reports already said. That also did away with periods in powers of two, and with the special cases for clocks that go back.
We first judged the newest snapshot's wear by its share of the batches. In a model of a burst the restart then overshot an aim of 16 s by up to 6.5 s, so each voter keeps a reading of its reckoning for every second.

## Does a snapshot show?

On the quiet machine, a voter wrote one every 17 s. The calm windows had a write p99 of 29 to 32 ms, apart from 42 once and a spell of 37 to 72 before the first kill, which we did not trace. The rewrite's had 37, 37 and 39, with three snapshots in them.

On the busy machine, the lone voter's log twice took up to 330 ms to sync during its snapshot, 27 s apart, while other programs had gigabytes of unwritten data on that disk. So we probed the disk with a log of 5 KB every 2 ms, beside a file written at 250 MB/s. Five slices of each took turns.

| The file's writes | The log's p50, p99 and longest, ms |
|---|---|
| None | 0.8, 6.6, 10 |
| 4 MiB, each synced | 1.0, 8.3, 38 |
| 1 MiB, each synced | 0.7, 4.4, 8 |
| 1 MiB, not synced | 1.0, 6.1, 97 |
| 256 KiB, not synced | 0.6, 3.7, 8 |
| Cutting it away | 1.1, 7.1, 11 |

None of those stands out from the noise, so the writer and its pace are unchanged. In that run the sweep fell from 790,000 records a second to about 140,000 once the snapshot had begun, and the other windows rose from 25 to 35 ms to 39 to 60.

## What would reach a fifth

With 30 million accounts, a replay that is a tenth faster. With 5 million, one that is three times as fast. The period follows by itself when calls get cheaper.
Otherwise the voters could all copy the newest snapshot after a restart, so that only one must be recent. That would make the restart depend on the network, where 1 Gbit/s takes 10 s for each such copy.

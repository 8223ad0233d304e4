# The mirror

**The problem.** In a carrier's trial, the worst blocker was that care and finance could ask nothing. One subscriber's last 50 charges took a replay of the archive: 7 s for 1.2 million commands, and so 80 minutes for a day at 10,000 a second.
The total liability took a full export. We did not want to write a query engine.

## Which database

A prototype loaded 3.8 million real rows into each, on three cores, once.

| | PostgreSQL 15 | ClickHouse 18.16 | DuckDB 1.5, Parquet |
|---|--:|--:|--:|
| History, rows a second | 276,000 | 467,000 | 515,000 |
| Current entries, rows a second | 39,000 a connection | 129,000 | 232,000, as a whole rewrite |
| Bytes for a row of history | 296 | 34 | 22 |
| Last 50 for a key | 1 ms | 7 to 14 ms | 20 to 45 ms |
| Revenue by service | 0.61 s | 0.28 s | 0.29 s |

PostgreSQL alone has transactions over rows and a position, can undo a lost history simply, and has a driver without cgo. The price is ten times the disk. So we keep a week of everything, and for longer only the tenth that moves a total.

## Where the rows come from

The feed has no entries, and adding them would cut its window from two minutes to about 14 s. So the mirror replays the archive, and costs the voters nothing.
The machine gives each entry's image before and after a command. To split a renewal from the call that ran it, the mirror runs the steps again on a copy, one at a time, until the entry is as the command left it.
Recording each step inside the machine would have saved that, but made every replica's drafts larger. Steps are pure, so the two agree: `TestImagesAccountForEveryChange` checks it on random histories.

## What one transaction holds

| Design | Result |
|---|---|
| Lanes by key, each with its own position, for everything | The prototype's plan. Totals would have needed the follower's own sums, and a rewrite would have put five million upserts ahead of the history. Not built |
| One connection for history, movements and totals; the entries apart | Commit 917e2e922. We guessed that it would do, from the 276,000 above. With four JSON columns and an index in random order, a row took 15 µs, so it could just hold 60,000 a second |
| The same, but several connections commit the history just before the position moves | Chosen. Rows beyond the position are deleted at the next start, so the lanes need no positions, and no division by key |

Both caught up on one archive of a million accounts, 1.8 million calls and a rewrite, on 8 cores of a busy machine, once each. The history took 47 s and 33 s, and the busiest connection 40 s and 11 s of processor time. The second was bound by those cores.

**The entries are a set of keys, and not a stream.** The replay notes which keys change, and reads their latest values when the database has room. A slow database thus gets fewer writes, and the memory is bounded by the number of keys.
Keys that the sweep changed wait behind those that were called. A second position says from where a restart must replay to find them again.

## How it keeps up

`BenchmarkMirror`: five million accounts, 60,000 calls a second, new prices and then a rewrite. The drill, one voter, the archiver, the mirror and PostgreSQL shared 16 cores, with the database in memory.

| Run | Lag of the history: median, and most | Of the entries, at most | Last 50 charges, p99 | Memory |
|---|--:|--:|--:|--:|
| Compilers took a share of those cores, and it was still catching up on the opening of the accounts | 6.2 s, 11.6 s | 110 s | 8.2 ms | 4.3 GiB |
| The cores to itself | 1.2 s, 4.0 s | 128 s | 4.7 ms | 4.5 GiB |
| Again | 2.1 s, 4.8 s | 102 s | 6.2 ms | 4.4 GiB |
| Again | 1.3 s, 4.7 s | 112 s | 5.8 ms | 4.5 GiB |

So it meets 5 s with little to spare when everything shares one machine. An entry costs PostgreSQL 27 µs, twice a row of history.

With a million accounts and the tables locked for 40 s, the mirror's memory stayed at 1.3 GB.

**On a real disk it first missed the 5 s.** Two million accounts ran twice with PostgreSQL on a virtual disk, with fsync, 4 GB of buffers and 1 GB of log, at 60,000 calls a second. The host took much of the cores' time, and the voter itself fell seconds behind.

| Cores, and the host's share | The history's lag before the upgrades, at most, and at the rewrite's end | Of the entries, at most | Last 50 charges, p99 | Memory |
|---|--:|--:|--:|--:|
| 14, about 30% | 30 s, 35 s, 33 s | 79 s | 5.9 ms | 2.4 GiB |
| 16, 22% | 18 s, 19 s, 11 s | 76 s | 4.1 ms | 2.8 GiB |

In both the mirror was still behind from the opening of the accounts, which ended 35 s before the first upgrade. In the second it went on gaining through the rewrite. A third run was cut short by mistake.
Two runs with five million, on a separate quiet machine of 32 cores, gave no lags. The benchmark waited two minutes for `ready`, and by then the mirror had not loaded the entries that the archive had at its start. It no longer waits for that.

A third run there, with an ext4 disk, fsync and 8 GB of buffers, lost almost nothing to the host. Its lags were 1.1 s at the median and 36 s at most, 144 s for the entries, and the last 50 charges took 3.8 ms. The mirror used 6.0 GiB.

| Seconds after the opening | The history's lag | What happened |
|--:|--:|---|
| 0 to 70 | Up to 68 s | It wrote the rows of the opening, which had taken the ledger 3.6 s. For long stretches one connection was busy and the rest idle, most likely the one that books all the movements |
| 70 to 103 | 62 s to 11 s | It gained about 2 s a second, at 180,000 commands a second |
| 103 to 108 | 10.5 to 12.8 s | The change of prices. It stopped gaining for about 4 s, and we did not find out why |
| 108 to 117 | Down to 1 s | It replayed the rewrite, which the ledger had begun at about 100 |
| From 117 | 0.4 to 1.5 s | The entries were still being loaded, so PostgreSQL had as much to do as in a rewrite |

So we guessed that the miss was only the backlog of a burst. That was half of it.

### What limits it on a disk

We began the load only once the mirror had caught up, and sampled `pg_stat_activity` each second. That was two million accounts on 14 cores of a busy machine, with 4 GB of buffers and 2 GB of log. The history still lagged by 2.7 s at the median, and 7.1 s at most. There were two limits:

- **Under load, the history's connections mostly waited for PostgreSQL's log,** which the entries were filling. So a filing now waits until no batch of history does, for at most 5 s. Keys that change again meanwhile are written once, so there is less log too.
- **In the burst, the connection that books the movements was alone for half of the time.** It copied them to a temporary table, inserted them from there, and summed them. Now they are copied straight to their table, and the mirror's cores sum them.

Sharing the movements among the connections would gain more in a burst. We did not build it, since a reader could then see half a transfer in that table.

Each change by itself, catching up on one archive of a million openings and 830,000 calls. PostgreSQL was in memory, on 8 cores with the mirror, and the three took turns:

| Design | Commit | Seconds until the history has it all | PostgreSQL's log by then, MB |
|---|---|--:|--:|
| Before | f968d0bb4 | 25.7, 24.4, 24.4 | 1,624, 1,509, 1,614 |
| The entries give way | d8a5d2c40 | 23.0, 22.0, 22.5 | 1,328, 1,303, 1,304 |
| And the movements are copied straight | 8715eed92 | 21.6, 20.5, 21.8 | 1,251, 1,242, 1,200 |

With both, five million accounts ran on the separate quiet machine, with the disk and the settings of the third run above, once each:

| The load begins | The opening's lag, at most | Caught up with that | From the change of prices on: median, and most | Last 50 charges, p99 | Memory |
|---|--:|--:|--:|--:|--:|
| Two minutes after the opening | 41 s | Before the load | 1.1 s, 3.1 s | 2.4 ms | 6.7 GiB |
| At once, as before | 39 s, and before 68 | After about 45 s, and before 117 | At most 1.7 s, and before 12.8 | Not taken | Not taken |

The second run was sampled every 0.6 s, and stopped just after the rewrite. It had one stall of 6.3 s, some 15 s before the change of prices, and we did not find out why. The old code was not run there with the late load.

**A slow disk still breaks the 5 s.** We repeated the run of two million with the entries giving way, but other programs then saturated the disk. The lag was 19 s at the median and 42 s at most, and the history's connections often waited for the log with no entries being written.
So that run says nothing of the change, whose gain on a disk by itself is unmeasured. What is left is the history's own log. Its index is in random order, so each checkpoint logs most of its pages again. A larger `max_wal_size` and `wal_buffers` are the next things to try, and then an hour of history.

## A change of prices

An upgrade that converts nothing may still redefine a total, and only counting every entry in both versions shows whether it has. The history waited for that: 3 s at five million accounts, and so about 18 s at thirty.

| Design | Verdict |
|---|---|
| Compare the two modules' code for the totals | Go's indirect calls reach nearly everything, and prices lie in the same data. Not built |
| Count a sample, and trust it | It would miss a change that few entries have, for ever. Not built |
| Count each entry when it is next touched, and sweep the rest | Exact at every instant, but it needs a set of all the keys that were touched, which a rewrite makes as large as the state. Not built |
| Count a snapshot in the background, and have the history wait only once a difference is found | Chosen. The first 16,384 entries are counted at once, so any common difference is booked with its upgrade. A rare one is booked late, and the position says that it may be |

The history [waits again](bugs/the-mirror-booked-a-rare-recount-late.md) since release 1.6.0, so that the totals are always whole.

Eight million small entries and 20 calls a second, on 8 cores that also ran the voter, the archiver and PostgreSQL. Each figure is one upgrade:

| | The history's longest lag | The check took about |
|---|--:|--:|
| The history waits | 4.8, 3.9 and 4.2 s | 4 s |
| In the background, on a quarter of the cores | 1.1, 0.7 and 0.8 s | 12 s |

The usual lag was 0.4 s in both. The wait no longer depends on the number of entries, but thirty million were not run.
The snapshot lets go of each part once it is counted. A rewrite that overtakes it holds the rest of the old records in memory until then.

## Keeping the sums right

A key's movements add up to its shares because every change of either the entry or the way of counting is booked.

- **An upgrade may redefine a total and store nothing.** Only a scan finds that, and the machine can be scanned only between segments. Counting the old way until then was simpler, but would have booked half a second of calls in the old unit.
  So the recount remembers the entries that change meanwhile. An upgrade that converts needs none: an entry is counted by the last version with its layout, and its conversion shows any difference.
- **The first state, a gap and a restore are one operation.** It counts every entry, and books whatever differs from the database's sums.
- **A new archive may begin before the histories part, or after.** The mirror sets aside every row after its first snapshot, or after [the landmark](bugs/a-late-archive-leaves-lost-rows-in-the-mirror.md) in that, and takes one out again if the same row comes.

## Smaller choices

- **`json`, not `jsonb`,** which refuses a NUL. Replacing the NUL would have made the entry differ from the export. So it is stored exactly, and the views replace it as they read.
- **A second mirror stands by.** With only a position to compare and set, two under systemd would have taken turns to fail, and a frozen one would have kept its row locks. A lock on a session that must keep pinging ends both.
- **Any trouble begins afresh** from the database's position. That costs a snapshot's load for each blip, but needs no second path for a commit whose fate is unknown, or for a standby that has lost some.
- **A flaw's detour is a floor of segments.** We first skipped to any snapshot with a higher index. One that began in the missing segment sent the mirror back and forth for ever, which `gap.txtar` found.

## What it replaced

Lanterna's `total.sql` and `statement.sql` worked out amounts from replies, and had four bugs between them. The mirror takes them from the rules' own totals.

# Where the log lives

A voter syncs about 1,000 batches a second, of 4 to 40 KB, and keeps up to a gigabyte. The store must never
return a wrong batch, and must not lose its middle in silence.

## The options

From spikes/log at 7852344. Times are milliseconds. "Floor" is a pre-zeroed file, with no format at all.

| | Floor | etcd wal | raft-wal | Pebble |
|---|---|---|---|---|
| 4 KiB append, p50/p99 | 0.21/3.5 | 0.42/1.5 | 0.43/1.3 | 0.50/1.2 |
| Paced at 32 MB/s, p50/p99 | 0.39/12 | 0.59/19 | 0.63/18 | 0.64/23 |
| Reopen 256 MiB | | 1,365 | 43 | 93 |
| Bit flipped in mid-log | | detected | **wrong data** | detected |
| Sector zeroed in mid-log | | **loses 51 of 150** | **wrong data** | detected |

We chose Pebble, the only one that caught all the damage. A log of our own would save about 0.3 ms.

## Fitting Pebble to a log

- **No compaction.** A fixed key for the hard state, or a range deletion for a trim, would make tables overlap.
  So every save ends with a *head* under a new highest key, and a trim excises whole tables. Compaction is off.
- **A fuse.** Pebble panics or exits when a write fails, often on its own goroutines, where we cannot recover.
  We considered parking the failing goroutine for ever, but then nothing could be closed. Instead the file system
  under Pebble notes the first failure and drops every later change, and `Save` returns that failure.
- **A floor.** Pebble opens without its newest write-ahead file, as an earlier log. An empty file's name now says how
  many saves the log once held. A file missing further back is caught by reading the last 64 MiB at each start.

## What the tests found

We guessed that Pebble would survive any crash. With a random half of the unsynced data kept, it did not: the marker
that names a new manifest could reach the disk before the manifest's own name did. A sound disk then came back blank.
`TestCrashAtEveryPoint` hit this in 7 runs of 7. We now sync the folder before and after each marker.

The damage test first timed out. On a bad checksum, Pebble tries each bit in turn to say which one flipped, at a cost
that grows with the square of the block. We halved the blocks, and scale them down in tests. The search remains.

| Test | Cases | Result |
|---|---|---|
| A crash before every change to the disk | about 3,900 | every acknowledged save is there; none is taken for damage |
| Every change fails in turn | about 310 | an error; no panic, hang or exit |
| A bit flipped, a sector zeroed or a file cut, after a power cut | 828 | 475 blank, 173 reported, 166 harmless, 14 an older log |
| The same, after a clean close | 792 | 488 blank, 173 reported, 131 harmless |

The 14 are damage in the newest write-ahead file that looks like a torn write. That disk is an old disk, which is why
a replica distrusts its disk at every start. That was not enough once an operator vouched for it, so such damage is [now reported](log-tail.md).

## Measured

One run of 8,000 saves each, on a virtual disk with ext4. The machine's 32 cores were overloaded by other work (load
average 40 to 96), so the tails are not the store's alone: a bare 4 KiB write and sync took 0.38/2.6/15 just before.

| Save, p50/p99/slowest, ms | Alone | While snapshots are written |
|---|---|---|
| 4 KiB | 0.60/3.4/14 | 0.62/5.3/20 |
| 40 KiB | 0.61/6.3/17 | 0.56/6.2/19 |

An earlier run had medians of 0.36 to 0.46, p99s of 3.8 to 8.4, and one save of 71. The whole benchmark peaked at 86 MB
of memory. A log of 1 GB opens and closes in 77 ms, and reads at 956 MB/s, both from the page cache.

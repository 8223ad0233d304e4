# Where the records live

Thirty million records of about 300 bytes must be read, changed, rewritten and saved, all at once, with no
pause that a client would notice. The process should take at most 1.6 times their bytes.

## Which store

From spikes/store at 7852344: 30 million records and 60,000 updates a second, while a sweep and checkpoints run.

| | Pebble, Snappy | Pebble, uncompressed | Table in memory | Table over Pebble |
|---|---|---|---|---|
| A batch's wait, p99 / worst, ms | 329 / 434 | 39 / 248 | **1.2 / 3.8** | 1.7 / 5.4 |
| Cores | 5.8 | 5.7-6.0 | 1.0 | 4.0 |
| Restart | 3.5 s, then slow | | 5.9-6.9 s | 28-30 s |

A plain Go map was fast enough alone, but has neither views nor an order to sweep in. We chose the table. The price
is that the state must fit in memory, and that every snapshot is a full image. The spike also tried copying a whole
partition on its first write after a view. Uniform keys touch every partition within seconds, and it fell 3.6 s behind.
So we copy only a partition's index, and append.

## Off the heap

The spike kept one Go slice for each partition, and needed `GOGC=10`: at 50, its 5 million records peaked at
3.5 GiB. A replica is also a gRPC server, and a low `GOGC` would charge every request's garbage for the table.

`BenchmarkTable -records 5000000`, with about 1.7 GB of records after the migration. The three ran side by side on a
busy machine. Times include reading the clock.

| Pages come from | Peak resident | Random update |
|---|---|---|
| The Go heap, default `GOGC` | 3,660 MiB | 1.64 µs |
| `mmap` | 2,095 MiB | 1.65 µs |
| `mmap`, with huge pages | **2,098 MiB** | **1.30 µs** |

Outside the heap we need an allocator. Size classes looked wrong: a migration changes every record's size, and
leaves the old classes sparse. So there is one size, 4 KiB, and a record may lie across pages (package `pages`).
A pool's first 2 MiB come from the heap, so a tiny table costs 4 µs and no system call. Freed pages are reused,
but go back to the system only when the machine closes.

The spike had 65,536 partitions, always, and they were part of the protocol. Ours split as they fill, and the order of a
sweep is by hash and key, so partitions are each replica's own business.

## What we got wrong

**We thought huge pages were free.** Filling a table with 30 million records, 4,012 inserts took over a millisecond:
nearly one for each huge page. In a virtual machine, the first touch of one is slow. A goroutine now has the system back
pages 8 MiB ahead. With 10 million records, side by side, that took the count from 1,128 to 280, on a machine with
twice as many runnable threads as cores.

**We wrote snapshots from the first hash on.** One that starts in mid-migration then holds every partition that the
sweep rewrites before the snapshot arrives. It now starts at the sweep's cursor, and goes round. A snapshot that is
*slower* than the sweep still holds the difference: a test that swept about 400 records for each partition written
reached 1.67 times the records' bytes. Keep snapshots faster than sweeps.

**We thought a command's cost would be instructions.** In a profile of Lanterna's mix, finding the record and the
receipt took 6.6 s of 44, nearly all of it waiting for memory. The machine now reads ahead for 32 commands at a time,
guessing that a call's first argument is a key. A profile on a still busier machine showed 2.0 s, and 1.8 s of reading ahead.

## Now

`BenchmarkTable -records 30000000`, about 9.4 GB. The machine was overloaded, so for this run we timed single
operations by the thread's CPU clock.

| | Operations over 1 ms | Longest | Memory over bytes |
|---|---|---|---|
| 30 million inserts | 2 and 3, in two runs | 4.9 ms | 1.15 |
| 10 million updates, ten at a time | 0 | 0.17 ms | 1.19 |
| A sweep in steps of 100, 30 million updates, and snapshots back to back | 7 | 4.4 ms | 1.32 |
| Taking a view | 0 | 0.52 ms | |

We have not found what the few long ones are. Writing the view took 4.1 s, and writing it into a second table 24 s.

With Lanterna's 5 million accounts (`BenchmarkRewrite5m`), the whole process took 1.24 times the records' bytes when
provisioned, 1.50 with a minute of receipts, and 1.45 after two migrations.

We wanted everything outside the sandbox to cost well under 1 µs a command, and it does not. In a profile of that
benchmark, on an overloaded machine, it took about 2.1 µs of 4.3: storing the record 0.6, reading ahead 0.4, finding
the record 0.25 and keeping the receipt 0.2.

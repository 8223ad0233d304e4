# Snapshots on disk and in transit

A snapshot holds up to 10 GB. It shares a disk with the log, whose syncs every command waits for, and there is room
for two.

## The format

We considered the s2 stream format, which checksums each block. But it cannot tell that a block is missing or out of
place, and a checksum of the whole file comes too late: the state has been read by then. So we frame s2 blocks of 1 MiB
ourselves, and seed each checksum with the one before. That one rule gives three things. A byte is verified before it is
used. Any sound prefix is a place to resume a transfer from. The last eight bytes name the file.

## Keeping out of the log's way

Each block is synced as it is written, so a sync of the log never finds much ahead of it, and the state is taken at
350 MB/s at most. An old file is cut away 32 MiB at a time. We did not measure these against doing without;
[log-store.md](log-store.md) has the log's waits while snapshots are written.

Writing and fetching exclude each other. A replaced file stays while someone reads it, and the next snapshot waits up to
a minute for that reader, so there are never three. A damaged file is kept as evidence; one over 256 MiB is kept only
until its room is needed.

## Measured

One GiB of state, in MB/s, on a machine overloaded by other work (load average 45 to 100 on 32 cores). Reads came from
the page cache.

| State | Write (limit 350) | Read | Transfer (limit 300) |
|---|---|---|---|
| Half zeros, half noise | 315 | 3,683 | 268 |
| Short records, which compress to 63% | 240 | 839 | 294 |
| The same, with blocks packed and expanded beside the caller | 206 | 1,252 | 236 |

The first row misled us: long runs are nearly free to expand. Realistic data missed our 1 GB/s for reading, so the reader
now works three blocks ahead. Packing in the background should leave the caller its whole core for walking the state, but
this benchmark's state costs nothing to walk, and under that load we saw no gain.

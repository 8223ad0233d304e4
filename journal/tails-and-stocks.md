# Tails, stocks and wider addresses

Three things kept [the table](state-store.md) from growing with its machine.

- **Compaction was 42 to 46% of a commit's processor time, and came in waves.** A record that outgrew its cell by a few bytes moved, and left the whole cell as garbage.
  Compacting at a sixth then copied six records for each that had moved. Uniform keys bring every partition to one limit together, so the wait for a commit swung from 20 to 1,000 ns a call.
- **Workers slept on the pool's lock.** It was taken for every page, and held over a cache miss, since the list of free pages runs through the pages.
- **The pool ended at 64 GiB,** with a panic: a slot had 32 bits for an address.

## What we kept

**A record that outgrows its cell keeps it, and continues in a tail** at the end of the chain ([cell.go](../internal/machine/table/cell.go)). That costs six bytes and no garbage.
A tail is at most half as long as its cell. Beyond that the record moves, as it does while a view or the sweep reads its chain.

**Each partition has its own limit of garbage,** from 6 to 12%. With a spread of two to one, the first come due again when the last come due once.

**Each writer has a stock of pages.** The pool keeps freed chains whole, and hands one over without touching its pages. Pages that wait for a view need no lock, since no two shards share a stripe.

**A shard's writer splits its own partitions,** unless that doubles the directory. All splits used to wait for the end of the commit.

**A slot has 28 bits of a hash and 36 of an address,** so a pool reaches 1 TiB. The table leaves out a hash's top four bits, which its partition implies.
A table of fewer than sixteen partitions hashes the key again when it needs them. Receipts leave out the low four. No result or format changes.

## What each gains

`BenchmarkMachine -accounts 2000000 -steady 1000000 -swept 0 -workers 3`, in its steady phase, three times in turn on a busy machine. Times are from its profile.

| | Commit, ns a call | Of that, compaction | Process, GiB |
|---|--:|--:|--:|
| No tails, and one limit of a sixth | 800, 1,220, 1,230 | 410, 550, 580 | 1.34 |
| No tails, and limits of 6 to 12% | 1,840, 1,680, 1,540 | 1,060, 990, 880 | 1.31 |
| Tails, and those limits | 680, 660, 690 | too little to show | 1.28 |

So the lower limits alone lose, and tails pay for them. The rate of calls varied more between repeats than between rows.

`BenchmarkMemory -accounts 3500000 -workers 16 -swept 3`, in thousands a second, on the same busy machine. The last run of the last row was cut off.

| | Accounts opened | Calls beside snapshots |
|---|--:|--:|
| Without stocks | 1,422, 996, 841 | 432, 376, 333 |
| Without splits in shards | 853, 987, 594 | 421, 453, 393 |
| With both | 1,275, 1,653 | 428, 486 |

Splits in shards show clearly. The gain of stocks is within the noise, once tails have removed most of the need for pages.

## At full size

An idle machine, on 16 of its cores: `BenchmarkMachine -workers 16 -swept 3`, with `-steady` a twentieth of the accounts. These include the new engine and sandbox.

| | Calls, thousands a second | Processor µs | In a rewrite | Processor µs | Process, GiB |
|---|--:|--:|--:|--:|--:|
| 27c786c7, 20 million accounts | 410, 430, 458 | 8.0, 7.3, 6.6 | 371, 399, 428 | 21.5, 20.5, 20.3 | 8.8 |
| 829aeb26, `-level 4`, 20 million | 1,521, 1,654, 1,914 | 10.3, 9.6, 8.2 | 799, 783, 915 | 17.5, 17.9, 15.3 | 8.2 |
| The same, 200 million, once | 1,751 | 8.8 | 784 | 17.9 | 73.1 |

The rewrite of 200 million took 74 s. A call in it cost 1.02 times the median at 20 million. Processor time includes the workers' spinning, and memory includes the recorded traffic.

`BenchmarkMemory -accounts 100000000 -workers 16 -swept 3` writes snapshots back to back, each over 18 million calls. Once, without the recorded traffic:

| | Records' bytes, GiB | Process, GiB |
|---|--:|--:|
| Opened | 27.8 | 32.3 |
| After two snapshots | 28.3 | 36.0 |
| After a rewrite beside more, with 0.5 GiB of receipts | 29.8 | 37.4 |

## The limit, and the price

A cold record is eight cache lines with its index. One core fetches a line in about 14 ns when misses overlap, so a look-up needs 110 ns, and a commit on another core about 280.
A commit takes over twice that. Beside its own bytes, a record takes 18 for its header and rounding, 11 to 21 in the index, and 5 to 10 for its chain's last page.

- A record with a tail is copied when it is read, and its tail is one more miss.
- Writes under a view still move their records. With snapshots back to back, compaction took 540 ns a call.
- The way to a tail has a bit of parity, and is checked against the pool before it is followed. Without that, one flipped bit stopped the process, or sent a write into another record.

## What went wrong

- **Receipts lost their filter.** It chose a bit by the low bits of a hash, which a slot no longer keeps. On sixteen workers, `Find` went from 0.1 to 0.9 µs a call, and the rate fell by a third to a half. No test could notice. The filter now scatters the hash first.
- **The first test across the boundary exhausted the machine.** It began its pool near 512 GiB, and a pool had a thirty-second of its size backed ahead. That lead now counts only the pages in use, and stops at 512 MiB.
- **A further hint at each cell before its commit gained nothing that we could measure** (7877e78a). Commits took 7.8, 6.6 and 7.0% of the processor time with it, and 7.8, 10.4 and 7.1 without.
- **We expected 200 million accounts to need larger partitions or huge pages for the directory.** A look-up in the directory misses the cache at 12 million already, so there is little left to lose.

We did not build these:

| Option | Why not |
|---|---|
| Reusing the holes in a partition | Records of one size that all grow leave holes that none fits |
| A pool for each shard, which would widen addresses too | A view passes the shards in turn, and each pool would keep its own peak |
| At least sixteen partitions, always | Every small table and its snapshots would grow |
| Units of 32 bytes | They reach only 128 GiB, for eight more bytes a record |

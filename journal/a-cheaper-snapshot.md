# A cheaper snapshot, and one that callers do not feel

**The problem.** [A longer period](when-to-snapshot.md) left snapshots at 0.7 of release 1.4.0's cost with 5 million accounts, and at 0.22 with 30 million. We wanted a fifth of both the processor time and the bytes.
And at full size, a voter that began a snapshot during a sweep spoilt a window for its callers.

**The result.** The first writes under a snapshot take an eighth of the fresh memory that they did. A snapshot takes 0.73 of the processor time, and 0.94 of the bytes.
Over an hour that computes to **0.16 and 0.21 with 30 million accounts, and to 0.51 and 0.66 with 5 million. So three of the four figures still miss.** We ran no full hour, and have not repeated the run at full size.

Unless a figure says otherwise, it is from a shared virtual machine under heavy load. Wall times there differed threefold, so we went by processor time.

## Where a snapshot showed

We had guessed that compressing took cores from the calls. One voter's seconds, on seven machines with 30 million accounts, said otherwise.

| Seconds into the snapshot | Fresh memory, MB a second | A call's mean wait to be executed, and executing, ms |
|---|--:|--:|
| Before it | 2 to 36 | 1.6 to 2.1 |
| The first two | **173, 219** | **16.9,** and then it had no calls |
| The next seven | 10 to 71 | 1.6 to 6.7 |
| The other nineteen | 0 to 4 | 1.3 to 2.2 |

A view shared each partition's index, so the first write to one copied 4 KiB. Cold calls reach every partition within seconds. Such a machine backs fresh memory at 0.23 GB/s on one thread, and a collection fell into the same second.

An overwrite now changes the shared index in place, and leaves 48 bytes in the chain that say what was there. [patch.go](../internal/machine/table/patch.go) argues why that needs no lock.

| `BenchmarkFirstWritesUnderAView`, 8 million records, three alternating runs | Copying the index | Patching it |
|---|--:|--:|
| Fresh bytes a write | 2,931, 2,949, 2,943 | 381, 375, 369 |
| µs a write | 5.8, 3.8, 6.7 | 1.5, 3.5, 4.3 |

What is left is the record's new cell. To avoid that too, a view would have to read the table only between blocks, and keep the old records aside. We did not build that. New keys, deletions and a sweep's steps still copy the index.

## Compressing

s2 took 65% of a snapshot's processor time, and copying and hashing a quarter. So even a free encoder could not gain more than three times.
About 135 of a record's 305 bytes are random, so no encoder gets below about 0.44 either. These are the best of several runs on 4 to 32 MiB of Lanterna's records, with warm caches.

| Encoder | Size | ns a byte to encode, and to decode |
|---|--:|--:|
| s2, in blocks of 256 KiB | 0.706 | 1.4 to 1.6, 0.36 |
| s2, in 64 KiB | 0.714 | 1.45, 0.40 |
| MinLZ at its fastest | 0.713 | 1.49, 0.36 |
| Huffman codes alone | 0.828 | Slower than s2 |
| A lexicon of words of 4 bytes | 0.718 | Sizes only |
| The same, predicting each word from the last | 0.644 | Sizes only. Decoding would wait for each look-up |
| **A lexicon of words of 8 bytes, and then of 4** | 0.656 | 0.6 to 0.8, 0.3 to 0.4 |
| **The same, encoding with AVX-512** | 0.656 | 0.5 to 0.6 |
| Decoding with AVX-512 too (afef3cab3) | 0.656 | Within a sixth of plain Go, so it was removed |

Records lie in the order of their hashes, so neighbours have no more in common than any two. What repeats is a stock of words, and [a lexicon](../internal/node/storage/lexicon.go) of those needs no search.
It does badly on receipts (0.95, against s2's 0.79), and cannot shrink anything below about a quarter. So the writer tries both now and then, and keeps s2 wherever that is a twentieth smaller. Files below level 6 have only s2.

| `BenchmarkSnapshot`, 5 million accounts and 3 million receipts: processor-seconds in three alternating runs | s2 | A lexicon | With AVX-512 |
|---|--:|--:|--:|
| Encoding | 5.85, 6.18, 6.26 | 4.12, 4.54, 4.16 | 3.78, 3.52, 4.51 |
| Saving, to a file in memory | 5.93, 7.06, 7.39 | 6.23, 6.17, 5.80 | 5.37, 4.43, 5.18 |
| The file, MB | 1,185 | 1,111 | 1,111 |

**We expected half, from the first table.** But pieces move between cores, and each must fetch the lexicon's 384 KiB again. Asking for it ahead took encoding from 5.41, 4.92 and 5.10 s to 4.65, 4.45 and 4.76.
We removed the assembly on the strength of the first table, and brought it back for the second. Decoding costs no less than s2 did.

We did not build compression only where the disk needs it. At 350 MB/s, s2 took a twelfth of eight cores, while leaving it out would take another eighth of the disk that the log shares, and lengthen every restart and copy.

## Loading

Half of a load's processor time was the system clearing pages. Workers that met in one huge page each cleared it, and all waited at a barrier after every 2 MiB. Each worker now reads a lot in turn, and stores it in huge pages of its own.

| The same file of 5 million accounts, from memory, on 8 cores | Before | After |
|---|--:|--:|
| Processor-seconds until it is loaded | 12.1, 12.7, 11.9, 10.8 | 7.5, 7.9, 9.6, 6.8 |
| Seconds | 2.0, 2.4, 3.6, 2.3 | 2.9, 2.5, 1.7, 2.5 |

On a separate quiet machine of 32 cores, both took 1.0 to 1.1 s and about 4.5 processor-seconds from the disk, with 8 cores or 16. That is 1.1 GB/s, and the rules are compiled meanwhile. **So it gains only where fresh memory is dear, and we showed no shorter restart.**

## Replaying

We had thought that a replay keeps only half of its cores busy, because of its busiest account. **That was the host.** One voter replayed the same kind of log, of 1.1 to 1.7 million calls:

| Thousands of calls a second | The quiet machine | The shared one |
|---|--:|--:|
| 8 cores | 957, 1,067, 1,009 | 233, 351, 159, 234 |
| 16 cores | 1,247, 1,276, 1,354 | |
| 8 cores, with blocks three or four times as long | 941, 982, 1,037 | 152 |
| 8 cores, taking over from no worker | 1,018, 1,009, 1,000 | 182 |
| 8 cores, with workers that never sleep | | 324, at half as much processor time again |

On the quiet machine a call takes 7 µs, of which the sandbox has about half, and the cores are 88% busy. None of the changes gained there, so we kept none.
Leaving out the undo log and the feed would gain a tenth at most, by the profile. At full size, a voter of 7 cores replayed 57 million calls at 600,000 a second while it also received them, and loaded 30 million accounts in 9 s.

A replica reckons about 330,000 a second on those machines. So it is two or three times too cautious on quiet hosts, and about right on crowded ones. It cannot know which it will restart on, so **we left the reckoning as it is.**

By those figures, 100 million accounts load in 30 s. At 300,000 calls a second, a lone voter's worst moment leaves at least 90 s of them, which replay in 22 to 45 s. It keeps more only while it reckons their replay at under 80 s. So a restart should keep its limit of 120 s.
A saturated cluster's 140 to 210 s was reckoned too, and comes to about 85 to 125 s at the measured speeds. **We have measured neither.**

## What stands in the way of a fifth

With 5 million accounts, the bytes need a period of 190 s. A majority would then have 6.5 million calls to replay, which at 7 µs is 46 processor-seconds for each of seven voters on 32 cores, or 10 s at best, after a load of 6 s.
That leaves nothing of the 20 s for a rewrite or a busy host. The one such restart that was measured replayed at 245,000 a second, where this needs over 500,000.

Saving only what changed cannot do it either, by computation. The receipts of a minute are 0.08 of 1.4.0's bytes, and the whole snapshots that find damage are 0.15. That is over a fifth before any record is saved, so we did not build it.

## Two faults in catching up

At full size a wiped voter chose a snapshot that was 16 million calls older than its neighbour's. It waited half a second from its start to hear from all, and connecting took nearly all of that. The wait now runs from the first voter that it hears.

In the same run, a voter wrote a snapshot for 38 of the 134 s that it took to catch up. It should have waited until a quarter of its most log had passed, but it counted that from its start, and not from when it fell behind.

## The disk's guard stays

With 100 million accounts the guard refused new ones on 59 GB of disk, though the run's files peak at 47. It wants room for two snapshots that do not compress, which is 62 GB once the accounts are open, and 3% more.
No write can be refused for making a record less compressible. A disk with room for only one such snapshot would write that, and then never another, so its log would fill it. The guard asks for at most 5% more than that case needs.

## The tools

`BenchmarkTools` runs the real commands on one voter with no traffic. These are processor-seconds and the peak of memory, from one run each.

| | 5 million accounts | 30 million |
|---|--:|--:|
| A digest | Under a millisecond | The same |
| Saving a snapshot | 3.6 | 23.9 |
| `restore` | 7.0, 1.8 GiB | 55.6, 9.7 GiB |
| `backup` | 8.7, 0.3 GiB | 37.7, 0.3 GiB |
| `export`, to `.zst` | 72, 0.7 GiB | 370, 0.7 GiB |
| An observer catches up from an empty disk | 10.0, 1.8 GiB | 70.4, 9.7 GiB |
| `archive`, until it is ready | 22.3, 1.9 GiB | 143, 9.8 GiB |
| `verify` | 5.3, 1.7 GiB | 35.8, 9.6 GiB |
| The voter: its restart, a rehearsal, and serving all those | 112, 2.4 GiB | 301, 10.4 GiB |

Six times the state took 4.3 to 7.9 times as much, which is within this machine's noise of even growth, and a rehearsal stops at its sample. The machine was so crowded that the wall times say nothing: the voter's restart took 2 s and 40 s.
An export is furthest from the hardware's limit, at 12 µs a record.

This runs it with 100 million, given 80 GB of memory and 45 GB of disk:

    go test ./internal/proof/replay -run '^$' -bench Tools -benchtime 1x -timeout 2h -accounts 100000000

## 1 TiB of records

A pool now reaches 4 TiB, of which the quota may take a quarter. No record is larger for it.

- **A slot** gives two more bits of its hash to the address. Every table with 64 partitions implies those bits, so no look-up reads more. Receipts keep their longer hashes, and their limit.
- **A tail's link** gives two bits of its length, so a tail has 16 KiB at most. A record that grows by more moves.
- **Crowds** were the real limit: they refuse honest keys from about 1.2 billion records, and 1 TiB holds three billion accounts. A quota above 256 GiB makes four times as many crowds. Doing that for all would let chosen keys grow the directory to 64 MiB, which each view copies.

Tests put records on both sides of each power of two from 64 GiB to 2 TiB, and split partitions to the new depth. **No table of that size has been run.** With three billion records a slot has eight bits left to tell keys apart, so a look-up would read about one other record.

# Trimming a call

**The problem.** Seven saturated replicas on one machine are bound by processor time, and over half of that is the state machine's.
A call took 3.8 µs on one worker, against a roofline of 0.9. We wanted 15% less, with the same results, hashes and fuel.

**We got about 5%,** or 9% while snapshots are written, and 4% in a rewrite. We did not measure a cluster.

## Method

Old and new builds ran at once on one core, and compared their processor time and digests. Three cores did that together, on a busy machine.
Merely moving code seems to change the time by 1 to 2%, so in the later runs each core had its own alignment of functions.
Those runs also counted only the benchmark's thread, since the system's backing of new pages takes 2 to 7%, and varies.

`BenchmarkMachine -workers 1 -level 4 -accounts 800000 -steady 700000`, and `BenchmarkMemory -workers 1 -accounts 800000 -swept 3`, in µs a call:

| | d853b5ee | Now |
|---|---|---|
| Warming up | 4.11, 3.97, 4.01 | 4.06, 3.77, 3.75 |
| Steady | 4.32, 3.98, 4.47 | 4.13, 3.75, 3.97 |
| In a rewrite | 8.10, 7.39, 7.15 | 7.61, 7.03, 7.04 |
| Beside snapshots | 6.26, 6.30, 6.19 | 5.77, 5.60, 5.72 |
| In a rewrite beside snapshots | 10.93, 12.23, 12.43 | 10.90, 11.54, 11.81 |

On three workers, in one profile of a nearly final build, the host's time fell from 4.9 times the guest's to 4.6.

## What each change gained

Each was measured on top of the earlier ones, most with 300,000 accounts. They add up to more than the whole, so allow 1 to 2% either way.

| Change | Steady calls |
|---|--:|
| One pass fewer to fetch records, hints for ids, and no guessing of keys on one worker | 4.5% |
| A record with a tail goes straight to the recorder, and an access is filled in place | 2.3% |
| The first byte in each of a record's pages is loaded, in one tight loop, where it was hinted at | 2%; again 1% |
| Up to four frames fewer between the block and the codec | 0.7% |
| Pairs are unpacked in a function of their own, and text is packed in one loop | 0 to 1% |
| A receipt's entry is made in place | 1 to 3% |
| The arena is marked once a call, and a deadline is read without a copy | nothing that we could measure |
| Snapshots, compaction, splits and the sweep ask a few records ahead, where they loaded many and waited | 5% beside snapshots. That build was 2% slower without them, and no quicker in a rewrite |

## What lost

The first five rows are in 38c21878. The others were variants of what we kept.

| Trial | Result |
|---|---|
| Clearing the arena in place of copying it, whole or in pieces | The same, [again](lean-modules.md) |
| A hint at each cell before its commit | The same on one worker. On three, the wait only moved to the hint, [again](tails-and-stocks.md) |
| A hint at the sweep's next cell | The same |
| Hashing a snapshot's partition after copying all of it | The same |
| Together: searching the methods' names in place of a map, remembering the caller's hash, and a tape without copies | 3% quicker to 1% slower |
| Each hint between the parsing of two commands | 5% slower |
| Fetching 64 records together, or 8, in place of 16 | 3% slower, and the same |
| Loading the ids' slots and whole tails, with no hint at an index's header | 2% slower |

## Where the time is

The machine has no performance counters, so these are inferences from sampled addresses.

- **Code.** The samples fell on 40 KB of the guest's machine code alone, and the first cache for instructions holds 32. So most code is probably fetched afresh for each call.
  That would explain why the profile is flat, and why removing a copy of 320 bytes gains only 0.3%. Running each stage for many calls in a row might help. We did not build that.
- **Returns.** After the guest, each of the twelve outermost returns took 0.25% of the time. With fewer frames on the way to the codec, nine did.
  So the processor's stack of return addresses seems to overflow, and inlining could gain 2% more.
- **Cold pages.** A call touches four: its slot's, its cell's, its tail's and its id's. Each takes about 40 ns, even when sixteen are under way together. In a small sample, seven records in ten had tails.

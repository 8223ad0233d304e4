# Finding the timers that are due

**The problem.** A call settles the keys that it touches, so the background is needed only for idle keys. It must find one due timer among millions within a tick, find five million at one instant without holding up calls,
and cost nothing to rules without timers. Whatever it uses must stay right through undo, splits, compaction, sweeps and loading.

## What to keep

| Option | Finding one of many due at once | Finding one that is due alone | Why not |
|---|--:|--:|---|
| A replicated queue, by time | Not built | | Every `Set` would write a second, shared structure, which conflicts between workers and needs its own undo, digest and snapshot |
| The earliest time of each partition (the prototype, 88dd9b45) | 59 to 66 ns | 15 µs | It must follow splits, and says nothing of what has been woken already |
| The earliest time of each range of hashes, reading whole cells | 176 ns | 13.6 µs | We had reused the sweep's prefetch, which draws in five cache lines where one is needed |
| **The same, reading only the start of each cell** | 71 ns | 5.8 µs | |

The last two are single runs of `go test ./internal/machine/table -run xxx -bench Scan -benchtime 1x` on a busy machine, with 61 entries to a range, which is nearly the most.
The roofline is one overlapped cache miss for each entry of a range, about 20 ns. A third of what is left copies cells that lie across pages. We stopped there: at the cap of 50,000 a second, a rush costs 0.4% of one core.

A range has 32 to 64 entries and takes 48 bytes. Ranges are cut by hash alone, so splitting and compacting never touch them. They get finer only in a table that has a timer.
A record without a header costs one test of a bit. `BenchmarkTable/update` at a million records gave 882, 735 and 824 ns before, and 840, 819 and 857 after, which is within the noise.

## Waking each key once

Our first plan was laps: a cursor goes round the table, and a lap begins when the last one's wakes are answered. It fails for a wake that changes nothing, as under a full quota or behind a stuck conversion, which every lap finds again.
One watermark for the whole table fails too, because a job can set a timer that is already overdue.

So each range has its own watermark, and a count of the entries beneath it. A scan offers an entry once for each time at which it is due, and no set of keys is kept anywhere.
The count brings the lag back to zero without a second pass. The leader starts afresh only when a wake could have another result: a new term, version, level or quota, or the end of a pause.
As a net under all that, it starts afresh if the oldest entry has not moved for 2 s, and doubles that rest up to a minute.

A timer that failed is due from the start of the latest version that has it, if that is later than the one that tried it. So retries need no second mechanism, and a version that lacks the timer wakes nothing.

Every replica scans, and all but the leader throw the keys away. Hints are only lower bounds, so without that a follower could neither report the lag nor ever let go of an old module.
The price is that 10,000 scattered timers a second cost every replica about 6% of a core.

## The pace

The sweep's rule aims at a time by which to finish. Steps have no such deadline, since calls never see the lag. So their rule only rises while something waits and callers would not feel it, and falls otherwise.
It begins at 5,000 a second, because one timer may take a million fuel. [The review](reviews/wakes.md) changed what the pace counts, and what a refused wake puts off.

These runs used the drill on a busy machine, with Lanterna's v1 and a timer that rewrites its account and emits an event. All were due at one instant, and every answer was checked.

**Seven voters,** 1.2 million timers and 60,000 calls a second, under the first rule below. The pace reached 48,000 a second within 8 s, and the lag was zero after 19 s.
The windows' p99 was 50, 48 and 46 ms before; 58, 53, 39 and 40 meanwhile; and 35 to 120 afterwards, with no timer left. So other work on the machine moved it more than the wakes did, and this run neither meets nor misses a bound of 1.25.

**One voter on one core,** 400,000 timers and 10,000 calls a second. The costly timer also runs a loop of 25,000 rounds. Each cell is one run, whose p99 was 14 to 37 ms before the rush.

| Steps give way when | Cheap: top pace, worst p99 | Costly: usual pace, worst p99 |
|---|--:|--:|
| Batches wait 1.5 gaps (e199883e) | 41,000, 25 ms | 9,000, 102 ms |
| **They wait 2 ms more than half a gap, or execution takes 65% of the time** | 44,000, 27 ms | 6,400, 50 ms |
| They wait 3 ms, or the same share | 23,000, 39 ms | 900, 36 ms, and 200 in one window |

We repeated [the sweep's wrong guess](the-sweeps-pace.md): the mean wait stayed near its bound while costly timers filled 98% of the core. The last rule takes seven times as long to save 14 ms.
On one core, costly timers still double or treble the p99 while they last.

# The sweep's pace

**The problem.** [The governor](governor.md) had three regimes and two caps. Five million records sat at 125,000 a second and took 36 s. Thirty million could not beat 46 s, and took 104 s beside one noisy host.
[The runs](the-first-window.md) are short and unchecked. We ran no separate control, and compare with the same runs' windows outside the upgrades.

## What a sweep costs callers

One run on a busy machine changed its settings every half second. Each figure is a mean over slices of 100 ms.

| Records a second | p99, ms | A batch's wait at the median voter, and the worst | p99 with a step in each batch, and in every fourth | With few workers woken |
|--:|--:|--:|--:|--:|
| 20,000 | 42 | 1.7, 4.3 | 40, 44 | 41 |
| 280,000 | 55 | 2.3, 6.2 | 52, 58 | 58 |
| 500,000 | 67 | 4.5, 14.1 | 65, 69 | 68 |

So small steps gain about 4 ms, and we kept them. The rest follows the rate. A record takes each voter about 1 µs, and seven voters on one machine compete for cores.

## Two rules

| Quiet machine, alternately | Worst window, ms | Windows outside the upgrades | Rewrite, s |
|---|--:|--:|--:|
| The time is 8,000 times the majority's wait (ec79f3b9) | 92\*, 51, 48 | 46 to 50\*, 28 to 31 | 20.3\*, 10.5, 10.6 |
| **A usual pace, which it leaves only if the sweep is free, or felt** | 44, 37, 37 | 28 to 30 | 16.5, 14.9, 14.7 |

\* The host took a core and a half.

The first is simpler, and **our wrong guess was that a batch's mean wait shows what callers feel.** It rises by one millisecond while their p99 rises by twenty, so that rule fills the cores before it gives way.
No single factor suits both a quiet host and a noisy one.

The second plans for 30 s, as if there were 4 million more records. That is 17 s for 5 million, and 26 s for 30 million.

- It goes faster, in proportion, while no voter's batches wait as long as a gap, unless there are observers.
- It goes slower once a majority's wait three gaps. Every voter does the same steps, so a wait that only a few have is their hosts' doing. Those count only once they leave the leader's window.
- It goes on slowing down while a majority's wait eight gaps, or one voter is beyond the window. [A review](reviews/window.md) added that, for records that are costly to convert.
- With no voter to spare, it follows the slowest, three times as strictly.
- In an overload it falls to the pace that ends in four minutes. That now holds with a site lost too, where it was twelve.

**It misses the aim of 1.2 times the control,** by these runs: 1.25 to 1.3 in two, and 1.5 in the first. About 0.7 ms goes with each second that the rewrite is given.

Under the first rule, one voter on eight cores rewrote 12 million records in 9 s at 60,000 commands a second, with two more cores, and waits of 1 to 3 ms. So the usual pace of a full-size state, 1.1 million a second, should fit. Nothing ran at full size, or on one core.

A sweep may now overtake a snapshot. The replica deals with that by itself: the snapshot speeds up with the memory that it holds.

## A plan that was not kept

The governor planned an overloaded sweep for four minutes, and our tests took that plan for what was done. But at most 32 steps may be unanswered, which is 128 ms of work, and in an overload each waits for about 300 ms. Time for which the leader stands still is lost too. Nothing made up for either.
`TestASweepWhoseStepsAreHeldUpEndsInFiveMinutes` runs the real governor and sweeper against a queue. No call converts a record there, which is the worst case.

| Records | Each step waits | The leader stands still | Before | Now |
|--:|--:|--:|--:|--:|
| 5 million | 300 ms | Never | 463 s | 249 s |
| 30 million | 300 ms | Never | 462 s | 251 s |
| 30 million | 300 ms | 30% | 546 s | 256 s |
| 30 million | 600 ms | 10% | 783 s | 287 s |
| 30 million | 20 ms | 50% | 455 s | 250 s |

A sweep that is behind that schedule now plans as much again for each 10 s, up to four times. So its steps grow, and one that keeps the schedule is unchanged. After five minutes it gives way as before, since it was paused or its records are too costly.

That rule at first made up for a pause, an outage or a restart too, whatever callers felt. We modelled 30 million records, on a voter that can convert 250,000 a second.
After a pause of a minute, batches waited for up to 522 ms, and over 50 ms for 51 s, so that the sweep ended 9 s sooner. Time for which no sweep could run is now left out, and the longest wait is 32 ms again.
Records that are too costly for the schedule still get larger steps, to no gain. In that model the longest wait then doubles, unless the limit on a step's fuel comes first.

We did not allow more unanswered steps instead. With the limit on a step's fuel, their number is what bounds a call's wait behind costly conversions.
So a limit remains, of about 65,000 records for each wait in the queue. Thirty million need waits under 0.6 s, and a hundred million under 0.2 s, unless calls convert the rest. None of this ran on real processes.

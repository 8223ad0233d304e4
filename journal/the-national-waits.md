# The waits of `national.json`

**The problem.** [The last run](the-gains-again.md#a-hundred-million-accounts) had windows of up to 14.5 s, where [the one before](the-gains-together.md#a-hundred-million-accounts) had 196 ms. We could not tell a regression from a busy host.
Its disk alarm was [a bug of ours](bugs/growth-counts-twice-against-the-disk.md).

**The result.** We found no regression with 20 million accounts. **With 100 million, the workload has still never passed:** our one new attempt gave no figures.

## The comparison

One voter had 16 cores of a virtual machine of 32, and the drill had the rest. The two commits ran alternately. Go traced its collections, and we read the voter's metrics every second.

    jq '.accounts=20000000|.duration_s=50|.events=[{at_s:7,upgrade:"v2"},{at_s:16,upgrade:"v3"}]
      |.rate=[{at_s:0,per_s:150000},{at_s:5,per_s:300000},{at_s:25,per_s:600000},{at_s:40,per_s:300000}]' workloads/national.json >cut.json
    drill cut.json --voters 1 --shared-cores 16 --json

| 20 million accounts, three runs | 59e87485 | 0ac9e169 |
|---|--:|--:|
| Our cores waited for the host, s | 1.7, 0.5, 0.7 | 0.9, 4.9, 1.1 |
| The first window's p99, at 150,000 a second, ms | 274, 40, 9 | 10, 59, 138 |
| The worst window at 300,000, before the surge | 207, 72, 83 | 147, 77, 40 |
| The same, after it | 288, 57, 31 | 33, 43, 38 |
| Least answers a second in the surge, after 5 s, thousands | 542, 598, 600 | 600, 599, 602 |
| The slowest command, ms | 1,016, 111, 125 | 213, 170, 210 |
| The voter's busy cores | 13.0, 13.3, 13.1 | 13.3, 13.7, 13.4 |
| Its memory, GiB | 11.9, 11.1, 10.2 | 10.9, 10.7, 11.3 |

No run had a violation or a refusal. At this size, the newer commit kept a surge of 15 s within 2% and 500 ms in all three runs. It **missed the 50 ms** at 300,000 in two.

## What holds the voter up

We found no single cause, and changed nothing. We read its log and metrics, and took no profile.

- At 300,000 a second it already uses 12 to 14 of its 16 cores, and at 600,000 only 15. It serves all 2,500 clients itself, and asks for [the least gap](the-cost-of-a-message.md) only from three quarters busy. So little is left for other work.
- The window of 147 ms had a sync of 73 ms. That of 77 ms had a snapshot, an upgrade and the start of its sweep.
- The first windows of 138 and 274 ms had collections that marked for 69 and 168 ms, against the usual 15 to 30. We guess that the heap was growing into memory that the host had yet to supply.

We did not try a longer gap. It would add to every wait, and would change busy clusters of seven too.

## The attempt at 100 million

This was at 9f3222b7, on another machine. We first touched its memory, in 16 processes of 6 GiB. Both drills were changed to write their history to the disk as it grows.
The host kept our cores waiting for 6,500 s, and gave them 6,333. We ended the run after 720 s, before the drill had reported.

The runs beside it had 10 million accounts. In their order:

| Commit | Waited for the host, s | The worst window at 300,000, before the surge, ms | Least answers a second in the surge, thousands | The slowest command, ms |
|---|--:|--:|--:|--:|
| 59e87485 | 2,127 | 19,530 | 96 | 24 were unanswered |
| 59e87485 | 199 | 101 | 600 | 235 |
| 9f3222b7 | 192 | 151 | 604 | 522 |
| 59e87485 | 157 | 136 | 575 | 1,176 |
| 9f3222b7 | 202 | 116 | 580 | 661 |

So a host that takes 13 of the 32 cores away gives the older commit waits of many seconds too. That could explain the 14.5 s, but does not rule out a regression that shows only at 100 million.

That run also differed in a way that we had overlooked. Its workload had a `kill`, so the drill used the fault build, which copies every write of a snapshot into the Go heap. We have not measured what that costs.

We had also meant to run 30 million accounts on a disk with 24 GiB free, and no time was left.

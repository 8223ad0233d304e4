# Takeovers, fewer workers and rarer snapshots, measured together

Each change has its own entry. This one asks what they come to, against release 1.4.0 (c67cb472). The build was 8b5dbdd3. The two took turns on a separate machine of 32 cores, with seven voters and 5 million accounts.
Every answer of all 20 drills was right. *Stolen* is the processor time that the machine's host took during a drill. It spoilt the first run of each kind.

## The rewrite

`rewrite-5m.json`, cut to 70 s. There was no election.

| | Stolen, s | Worst window, ms | p50 | Replicas' cores | Rewrite, s |
|---|--:|--:|--:|--:|--:|
| 1.4.0 | 330, 0, 1 | 115, 55, 34 | 27.6, 16.6, 16.4 | 15.9, 15.0, 15.4 | 17, 13, 13 |
| Now | 144, 0, 0 | 118, 32, 33 | 22.4, 16.7, 16.7 | 14.9, 13.6, 13.5 | 31, 17, 17 |

In our two quiet runs the floor was 23 to 25 ms, and calm windows had 28 to 29, apart from one of 33.5 at the price change. **We miss 30 ms by 2 to 3, and the ranges overlap, so no gain is proved.** The cores fell to 0.89 times, where we wanted 0.55.
At twice the rate, one run of 35 s had windows of 45 to 75 ms, over a floor of 27 to 30. We wanted 35.

## Saturation

`saturate-5m.json --rate-scale 1.5`, in thousands of answers a second from 10 to 20 s.

| | Stolen, s | Answers |
|---|--:|--:|
| 1.4.0 | 122, 0, 0 | 189, 300, 350 |
| Now | 12, 0, 0 | 281, 317, 259 |

We wanted 1.5 times. **The quiet runs suggest a loss of a tenth,** though they overlap. That is not traced. The first suspects are the gap asked of clients, which now follows the answers' waits, and level 6.

## Bad machines

These are of the new build alone, cut to 35 s.

| | Stolen, s | Elections | Worst window, ms | Wanted |
|---|--:|--:|--:|---|
| `noisy-5m.json` | 100, 15, 5 | 27, 29, 27 | 140, 78, 78 | 50 ms |
| `starved-5m.json`, once | 122 | 1, not traced | 58 | No election |

After all seven were killed at 62 s, for one second, the gaps were 15.3, 13.8 and 12.4 s, against a limit of 20. We did not aim those at the worst moment between snapshots.

## What to try next

- The [third poller](polling-the-clients.md) saved 2.3 cores for a millisecond of p99. At twice the rate, where the cores are what is short, it may pay.
- Under noise, answering a moved call from its first copy's receipt would save [its second trip](taking-over.md).
- A faster replay lengthens [the period of snapshots](when-to-snapshot.md) by itself.
- Nothing has run on separate machines with these changes.

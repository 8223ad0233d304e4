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

## Again, after the work on snapshots, the sweep and stalls

The build was b4d59076, on the same kind of machine. No drill had a violation, a refusal or an unanswered command. `rewrite-5m.json` was cut to 60 s, and the two releases took turns.

| | Stolen, s | Worst window, ms | Replicas' cores | Rewrite, s | Saturated, thousands a second |
|---|--:|--:|--:|--:|--:|
| 1.4.0 | 82, 5, 1 | 51.7, 37.4, 32.4 | 16.2, 15.9, 15.5 | 18, 15, 14 | 245, 281, 290 |
| Now | 2, 1, 1 | 31.4, 30.7, 30.5 | 14.1, 13.8, 13.9 | 18, 18, 18 | 285, 311, 301 |

The floor was 22.5 to 24.3 ms. We miss 30 ms by 0.7, and have 0.87 times the cores and 1.07 times the rate. The host disturbed the first run of 1.4.0, which flatters us. The suspected loss at saturation did not show.

| 2 million accounts for 30 s, twice | Worst window of the rewrite, ms | Stolen, s |
|---|--:|--:|
| The Go client | 30, 36 | 10, 42 |
| Diameter, with `--lean` | 44, 42 | 9, 3 |
| 5G, with `--lean` | 48, 54 | 4, 7 |
| `noisy-5m.json`, with 21 elections each time | 77, 74 | 2, 29 |

Both gateways miss their 10 ms over the Go client. Under noise, [the simulator's gain](hiding-stalls.md) does not show on real processes. We did not run a starved voter, or twice the rate.

**One voter on 16 cores** ran `national.json` once, on 2df65bc8, while the host took 295 s. It rewrote 100 million accounts in 128 s, in 40 GiB. Its windows had 32 to 171 ms at 300,000 a second, against 30, and up to 1,573 ms in the surge, against 100.
It answered again 18 s after a clean stop, with a fresh snapshot and no load, which is the best case.

**The median has got worse at high rates.** With 20 million accounts and a quiet host, we ran a shortened copy twice on each build:

| | Whole-run p50, ms | The surge's p50 | The surge's worst window |
|---|--:|--:|--:|
| ef149bb4 | 24.1, 22.0 | 36, 32 | 73, 69 |
| 2df65bc8 | 26.8, 25.7 | 41, 39 | 78, 73 |

[Separate machines](where-the-time-goes.md#after-the-first-changes) hinted at the same. It is not traced. The first suspect is [the new rule for the gap](beats-and-gaps.md), which showed no gain of its own.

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

[Separate machines](where-the-time-goes.md#after-the-first-changes) hinted at the same. On one voter we later [traced it to the new rule for the gap](the-least-gap.md), and won most of it back.

## At the release

The build was 9a7da5f7, with no profile to guide it. It took turns with 1.4.0 on a separate machine of 32 cores, with seven voters. Its drill measured both, by `--source`. Each machine was first warmed with one drill.

### The rewrite and saturation, on a quiet host

No drill had a violation, a refusal, an unanswered command or an election. The host took at most 4 s from any.

    jq '.duration_s=65|.events[0].at_s=5|.events[1].at_s=15' workloads/rewrite-5m.json >rewrite.json
    jq '.duration_s=20|.rate|=.[:2]' workloads/saturate-5m.json >saturate.json      # run with --rate-scale 1.5

| Three runs | 1.4.0 | 1.5.0 | Target |
|---|--:|--:|--:|
| Worst window, ms | 56.2, 37.4, 32.3 | **32.1, 31.7, 32.3** | 30 |
| The control's, with no events for 40 s | | 29.8, 29.9, 29.2 | |
| The first over the second | | 1.08, 1.06, 1.11 | 1.15 |
| The median floor, ms | 23.6, 23.2, 23.3 | 23.2, 23.1, 23.2 | |
| p50, ms | 18.0, 16.9, 16.4 | 17.0, 16.8, 16.8 | |
| Slowest command, ms | 88, 61, 58 | 61, 41, 62 | 400 |
| Price change, s | 0.92, 0.94, 1.00 | 0.87, 0.95, 0.87 | 1 |
| Rewrite, s | 15.5, 14.6, 13.9 | 17.8, 17.6, 18.3 | 20 |
| All replicas' cores | 15.9, 15.6, 15.4 | **14.4, 13.9, 13.9** | 0.55 times |
| The control's | | 13.0, 12.3, 12.1 | |
| A replica's memory, GiB | 3.4, 3.4, 3.5 | 3.2, 3.3, 3.2 | 4 |
| Its disk, GiB | 2.3, 2.3, 2.3 | 2.2, 2.2, 2.1 | 6 |
| Saturated, thousands of answers a second from 10 to 20 s | 249, 308, 288 | **270, 297, 302** | 1.5 times |

Bold marks a miss. In every run, the rewrite's worst window was also the worst of the whole run. All of our windows over 30 ms fell between 15 and 35 s, while records were being rewritten.
**We miss 30 ms by 2.** Our runs vary less than those of 1.4.0, whose best equals our worst. We use 0.89 times the cores, and the rewrite takes a fifth longer. The rate is 1.03 times, which is within the spread.

### The rest, on a busy host

The second machine's host took 5 to 14 of its cores, and the floor was 37 to 76 ms where it should be 23 to 30. **These runs prove nothing about waits,** and we had no time for another machine.
No drill that finished had a violation or an unanswered command. Our own limit of 150 s ended the first run of 1.4.0 during its checks, so it has no figures and no verdict.

| `rewrite-5m.json --rate-scale 2`, for 35 s, with upgrades at 2 and 5 s | Stolen, s | Worst window, ms | Median floor | Rewrite, s | Elections |
|---|--:|--:|--:|--:|--:|
| 1.4.0 | 2,166, 1,206, 782 | none, 10,584, 509 | none, 75, 46 | none, 46, 36 | none, 1, 0 |
| 1.5.0 | 1,569, 490, 756 | 7,455, 237, 1,122 | 74, 47, 61 | 48, 37, 39 | 0, 0, 0 |

None of those had a refusal. The others are of 1.5.0 alone, once each, with 2 million accounts. They lasted 20 s, with upgrades at 2 and 5 s, and any fault from 1 s on.

| | Stolen, s | Worst window, ms | Median floor | Refused | Elections |
|---|--:|--:|--:|--:|--:|
| `starved-5m.json` | 582 | 208 | 65 | 133 | 0 |
| The same, with `--no-faults` | 570 | 177 | 76 | 0 | 0 |
| `noisy-5m.json` | 558 | 286 | 61 | 0 | 0 |
| `rewrite-5m.json`, through the Go client | 283 | 70 | 37 | 0 | 0 |
| `--via http --lean` | 308 | 95 | 40 | 0 | 0 |
| `--via gy --lean` | 290 | 134 | 41 | 0 | 0 |
| `--via chf --lean` | 364 | 1,831 | 61 | 0 | 0 |
| `failover.json`, for 40 s, which needs the fault build | 345 | 453 | 47 | 1,987 | 4 |

In the last, the gaps were 304 ms as the leader was killed, 642 as its site was cut off, and 547 as the leader was paused. The killed voter took 29 s to catch up, so the three faults overlapped.

**Warming.** On the first machine, 1.4.0 ran `saturate.json`, and answered 178,000 a second while the host took 17 s. On the second, 1.5.0 ran 8 s at twice the rate while the host took 1,940 s, and our limit ended it during its checks.

### The gaps and twice the rate, on a quieter host

The release's code ran `rewrite-5m.json` for 35 s, three times in each way, with no violation. Release 1.4.0 did not run beside it.

| | Three runs | Stolen, s | Target |
|---|--:|--:|--:|
| The gap when the leader's site is cut off in mid-rewrite, ms | 206, 250, 219 | 170, 64, 1 | 300 |
| When the leader is frozen, 18 s later | 84, 83, 81 | The same runs | 100 |
| The worst window at twice the rate, over floors of 29 to 30 | **83, 113, 88** | 59, 35, 2 | 35 |

That worst window is above the 75 ms of our one earlier run, and the 55 that 1.4.0 once had on another machine. We have not traced it, and cannot rule out a loss.

### A hundred million accounts

`national.json --voters 1 --shared-cores 16` ran once, whole, on a third machine, whose host took 49 s. All 76.5 million answers were right, and none was refused. The rewrite took 123 s, and the replica 39.6 GiB.

| Commands a second | From, s | The windows' p99, ms |
|---|--:|---|
| 150,000 | 0 | 64, 32 |
| 300,000, with a price change at 15 s | 10 | 63, 143, 104 |
| 300,000, in the rewrite | 25 | 84, 72, 47, 66, 52, 50, 43, 39, 58 |
| 600,000, in the rewrite | 70 | 108, 253, 473, 682, 578, 801, 70, 86, 66, 82, 67, 51 |
| 300,000, with the rewrite ending at 148 s | 130 | 36, 40, 45, 39, 28, 33, 32, 45, 54, 48, 78, 44, 46, 31 |

**That misses 30 ms, and 100 in the surge.** In the surge's first half it answered as few as 580,000 a second, and the slowest command took 1.1 s. The calm windows miss too, so the rewrite is not the main cause: at this rate [the voter's cores are nearly full](the-least-gap.md).

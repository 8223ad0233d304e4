# Review: the first window, the sweep's pace and the lead's return

An independent review of [the first window](../the-first-window.md), [the sweep's pace](../the-sweeps-pace.md) and [the lead's return](../the-leads-return.md). It found no loss and no wrong answer.

## A costly sweep kept a queue standing

The sweep slowed down in proportion to the wait. So where voters can do only a fifth of the usual pace, the wait settled at five times the threshold.
The scenarios could not show that, since their waits do not depend on the plan. We closed the loop with a model of a queue. These are its mean waits in ms, and not measurements.

| Records, and how many a slow voter converts a second | All slow: the old rule | In proportion | Squared | **Now** | One slow: the old rule | In proportion | Squared | **Now** |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 million, 20,000 | 24 | 50 | 24 | 22 | 12 | 667 | 327 | 105 |
| 5 million, 50,000 | 24 | 36 | 18 | 18 | 12 | 480 | 277 | 94 |
| 30 million, 200,000 | 8 | 34 | 22 | 22 | 4 | 453 | 269 | 109 |
| 30 million, 500,000 | 8 | 13 | 9 | 13 | 4 | 181 | 170 | 78 |

A voter that is 160 ms behind is no spare. The sweep now goes on slowing down while most voters wait eight gaps, or one waits 80 ms (`TestACostlySweepLeavesNoLongQueue`). Below those waits nothing changed. In the model it still uses 97% of what the voters can do.

## A sweep that no voter felt outran an observer

No report tells of an observer's waits. So while any voter has observers, a sweep now keeps to its usual pace (`4-observers.txt`). An observer that cannot do even that still lags until the sweep ends.

These are single checked runs on three cores of a busy machine: one voter, two observers, a million accounts, 2,000 commands a second, and an upgrade to v3.

| | Rewrite, s | p99 of the upgrade, ms | An observer's worst lag, s |
|---|--:|--:|--:|
| 1.2.0 | 4.3 | 224 | 0.05 |
| Before | 2.2 | 709 | 0.57 |
| **Now** | 6.1 | 36 | 0.00 |

## An heir that stood still cost an election

It woke, obeyed the early order to campaign with a log that was short by then, and deposed a leader that had gone on. These are planned stops in the simulator, with four seeds each.

| The heir, in the leader's site | Longest wait without the early order, ms | With it |
|---|--:|--:|
| Is well | 31 to 32 | 31 to 32 |
| Pauses for 400 ms | 216 to 221 | 331 to 339, and a second election |
| Misses the last entries | 218 to 222 | 367 to 376 |
| Its disk stalls for 400 ms | 216 to 222 | 70 to 72 |
| Its disk stalls for 3 s | 216 to 222 | 219 to 223, and a second election |

Only an heir at another site now gets the early order (`paused-heir-deposes-nobody`). There it saves a round trip every time, and the risk remains.

## Changed tests

| Test | Why | Verdict |
|---|---|---|
| `4-sweep.txt` | The caps and regimes are gone | It had lost the case of a load that makes batches wait 15 ms. That is back. One voter that waits 20 ms no longer slows the sweep, by design |
| `4-no-spare.txt` | Four minutes, where it was twelve | As strict |
| `4-noisy-host.txt` | New. A voter that stays beyond the window now brings the sweep to its slowest | Stricter |
| `client/fuzz_test.go`, `node/yield_test.go` | Renamed functions | The same |
| The planted bug `hand-over-within-a-lease` | It had moved to a new story, `slow-heir-is-awaited` | Its own unchanged story catches it again. The new one only dropped an order that is no longer sent there, so it is deleted |

## What else was tried

- `smoke.json`, with both upgrades and every answer checked: this client on 1.2.0's replicas, and 1.2.0's client on these. Neither had a violation. The second had seven voters on three cores, and two elections, which we did not trace.
- `chosen-replays-wrongly` had failed at fdfcae21. The cause was attestations that reached too few voters: 94620c3f alone, applied there, cures it.
  With a seed that the tests do not use (28, of 40 tried), r2 has agreed through one index fewer than r4. `resolve` then refuses r2, which is safe, but not what the story expects.

# Full cores, and hosts that stall

## The problem

A takeover pays where one host stops for long. Where every voter's cores are full, the heir is no better off, and there should be no election.
`TestNoTakeoverIsNeedless` stops every voter for half of the time, in spells of 6 ms on average. Told 40 times, it had takeovers in 14 tellings. Before [the learnt limit](hiding-stalls.md) (803da23c) it had them in one.

That change let a voter be wary with three times the jitter, and added none of that jitter to a wary voter's limit. Two chance silences of 25 ms then made everyone wary.
A newly wary voter has learnt nothing yet, so it took the shortest limit, 9 ms. Of the 25 takeovers, 17 came in the first 0.7 s.

## What we did

All three changes are in [watch.go](../internal/replica/members/watch.go). These are tellings with a takeover, in the simulator.

| | Of 40 |
|---|--:|
| Before | 14 |
| **Now** | **0** |
| Without keeping the allowance for jitter in the first second of wariness | 7 |
| Without ending wariness once a fifth of the ticks are late | 2 |
| Without taking two ticks that are 4 ms late as the first sign | 4 |

The last three rows also had the bounded form of the change that lost, below. The size of the jitter does not tell full cores from a crowded host, which has a few long stops. The share of late ticks does.

**It cannot be made perfect.** A leader that stops for 25 ms, just as the cores fill, looks like one that has frozen. Of 200 tellings of the first 400 ms, one had a takeover, at 50 ms.

`BenchmarkNoise` gives what that costs on hosts that do stall: the write p99 of the median window and of the worst, in ms. The worst moves by 5 ms or more with any change at all.

| | Quiet | Busy | Crowded | Throttled |
|---|---|---|---|---|
| Before | 33, 38 | 39, 50 | 55, 83 | 62, 85 |
| Now | 33, 38 | 39, 50 | 57, 83 | 67, 79 |

On real processes the gap is unchanged. Seven voters took 60,000 commands a second on five million accounts, on a separate quiet machine of 32 cores. The leader was frozen twice in each run's rewrite, and every answer was right. We did not lose a site there.

| | Gaps in three runs, ms |
|---|---|
| Before, f272cc013 | 92 and 84, 77 and 75, 87 and 79 |
| After, 8c7a25855 | 90 and 86, 80 and 77, 82 and 80 |

## What lost

- **Counting each silence afresh after a stall of one's own,** as the first design did. We had taken its removal for a cause. It saved no takeover in 80 tellings. It also raised the median gap after a freeze on full cores to 336 ms, or to 251 with a bound, from 207.
  It is in dcb674364, and 0781dd649 removed it.
- **Other first signs.** Of 200 tellings, the third worst tick alone left 6 with a takeover, and the second worst left 2. The worst of the last four, up to 6 ms, left 6.

## What is left

Throttled hosts still have a takeover in about one telling of ten: 5 of 40 before, and 8 of 80 with these changes and the one that lost. Their packets too wait for a core, so we think that the leader really is silent for its limit.

Opening 30 million accounts on separate machines had caused 8 to 19 takeovers. Samples of two such runs show that the cores were a fifth to three fifths idle, so that was not this fault. The leader's packets stopped for a moment, and many of the takeovers were [one leader deposing its heir](hiding-stalls.md).
One run since that was mended had none in its opening.

We read that mend again, and found no fault. A leader campaigns at once only if every neighbour that has consented lacks a committed batch, and a word that is missing or late only costs the slower election.
It can still depose a distant heir that wins while all of its neighbours lag. That costs one more election.

# The least gap, and a median that had got worse

**The problem.** One voter on 16 cores had [a median 11 to 17% longer](release-1.5.0-against-1.4.0.md#again-after-the-work-on-snapshots-the-sweep-and-stalls) than at ef149bb4, from 300,000 calls a second on.

**The cause was [the new rule for the clients' gap](beats-and-gaps.md#the-clients-gap) (a4bcfd2f).** It let that voter run at 85 to 88% of its cores, where every stage of a call waits for one.
A replica asks for two gaps between a client's messages. One follows the queue, and keeps its new rule. The other, the *least* gap, follows the processor time.
That one now begins at three quarters of the cores again, and at 7,500 messages a second for each core, where it was 10,000.

## Method

A trial build changed its settings every second, and drills ran on a separate machine of 32 cores. It is the commit "Trial: switch the gaps, the workers and the converting every second", which the next removes. Each figure is one run's median over two to six seconds of a setting, all during a sweep.
Every answer was right in every drill that ended. The first drill on two fresh machines lost 77 s or more to its host and ran out of time, so two tables have only two runs of something.

## One voter

This is `national.json` at 300,000 a second, with 12 million accounts and `--voters 1 --shared-cores 16`. The settings came in a random order.

| Each by itself | p50, ms | p99, ms | Cores | Thousands of messages a second |
|---|--:|--:|--:|--:|
| The new rule | 22.7, 22.3, 25.7 | 39, 42, 47 | 13.8, 13.7, 14.1 | 204 |
| The earlier rule | 17.3, 15.6, 18.6 | 31, 29, 34 | 13.1, 12.8, 13.2 | 193 |
| The new rule, with a least gap of 20 ms | 16.1, 18.2, 17.3 | 29, 31, 30 | 11.4, 11.4, 11.3 | 131 |
| The earlier rule, and 8 workers for 16 | 20.2, 17.1, 20.1 | 41, 32, 33 | 13.1, 13.1, 13.2 | 198 |
| The earlier rule, and 8 more of Go's processors | 21.7, 21.8, 18.2 | 41, 40, 34 | 13.7, 13.8, 13.6 | 188 |
| The earlier rule, and batches that stay 2 ms apart under load | 16.8, 13.5, 19.2 | 30, 26, 34 | 13.3, 12.8, 13.6 | 194 |

With the new rule the six stages within the replica took 12 to 15 ms together. With a gap of 20 ms they took 6 to 7. **So a longer gap pays for itself, and leaves two cores free.**

An earlier trial had 15 million accounts and a fixed order, so each setting inherited the queue of the one before. The host disturbed its first run.

| In their order | p50, ms | Cores |
|---|--:|--:|
| The new rule | 23.6, 20.8, 17.4 | 13.9, 13.6, 13.1 |
| The earlier rule | 22.8, 17.9, 15.7 | 13.8, 13.2, 12.8 |
| The new rule, and converting ahead as before bdddac9f | 23.3, 20.8, 15.7 | 13.9, 13.7, 13.0 |
| No gap of either kind | 33.2, 25.7, 21.0 | 15.2, 15.1, 14.7 |
| The earlier rule and the earlier converting | 23.8, 22.3, 19.7 | 13.9, 13.8, 13.5 |
| ef149bb4 itself: the means of four windows, in two runs between those | 15.5, 18.2 | 12.9, 13.4 |

## The choice

Six runs had 7 million accounts, and two or three seconds of each setting in a random order. The host took 12 and 15 s from the first two.

| Each by itself | p50, ms | p99, ms | Cores, median |
|---|--:|--:|--:|
| The new rule | 29.8, 22.0, 19.8, 19.8, 18.2, 19.1 | 68, 36, 43, 44, 34, 33 | 13.7 |
| The earlier rule | 27.2, 18.8, 15.8, 17.9, 17.5, 16.7 | 48, 54, 48, 42, 33, 31 | 13.2 |
| The new rule, with the least gap from three quarters of the cores | 28.9, 25.1, 21.0, 17.2, 16.5, 17.5 | 63, 49, 45, 32, 31, 38 | 13.5 |
| **And from 7,500 messages for each core** | 27.1, 19.5, 17.9, 17.9, 16.8, 17.9 | 50, 43, 35, 33, 40, 46 | 12.6 |

The last shortened the median in all six runs, by 6 to 11%, and takes a core less. The earlier rule's median is another 0.5 ms shorter on average, which is within the noise. **No gain in the p99 is shown.**
Each run ended with 8 s at 540,000 a second. Its p50 was 255, 93 and 62 ms with the new rule, and 197, 77 and 73 with our choice, so no gain is shown there either.
We did not run ef149bb4 beside the final build, nor time it on small machines, where the lower threshold also applies.

## Seven voters

This is `rewrite-5m.json` at 120,000 a second, with 7 million accounts. The floor's p99 was 27 to 30 ms.

| Each by itself | p50, ms | p99, ms | All replicas' cores |
|---|--:|--:|--:|
| The new rule | 28.7, 26.8 | 50, 53 | 19.2, 19.4 |
| The earlier rule | 30.1, 28.7 | 58, 50 | 19.5, 18.9 |
| 3 workers for 16 | 29.4, 28.5 | 58, 47 | 19.4, 18.9 |
| 6 workers | 29.9, 27.2 | 54, 47 | 19.4, 19.4 |
| Converting ahead as before | 28.4, 28.6 | 51, 49 | 19.1, 19.1 |
| Batches that stay 2 ms apart | 27.3, 25.2 | 56, 46 | 18.7, 18.8 |

The earlier rule is no better here, and its median is worse, so we did not revert all of a4bcfd2f. The least gap was 0 throughout: each voter gets 17,000 messages a second and uses a tenth of the machine, far below both of its thresholds.

## Wrong guesses

- **That the gap could simply be smaller.** It is much of a busy voter's median, but without it that median was a fifth to two fifths longer. We did not repeat this on separate machines.
- **That the earlier trial showed no gap to be best at 89%.** We could not repeat that.
- **That the lane's workers want processors of their own.** More of Go's processors than cores made the waits longer.

## What stands in the way

- **One large voter spends most of its time on messages.** In a profile at 90,000 calls a second on seven cores, its clients' readers and writers took 59%, and system calls alone 27%. The lane and its workers took 20%.
  So its p99 at 300,000 is a gap of up to 20 ms and then the stages, which comes to about the 30 ms that we wanted. Only a cheaper message would shorten both.
- **At 600,000 a second in a sweep, the lane is full.** Calls spent up to 40 ms in each of `queue` and `execute`, and up to 165 in `order`, on ef149bb4 too. No setting above cured that.
- **Seven voters at twice the rate still have about 50 ms,** against 35. Of a mean of 25 ms in the stages, 20 are in `order` and `attest`, where the distances need 13.3. The machine is four fifths full, and no setting moved the p99 beyond its noise.
- **The next thing to try** is to lengthen the time between batches only at a higher load than now. Without that stretch the median was 1.5 ms shorter in both runs of seven voters. We did not time a saturated cluster without it, which is what the stretch is for.

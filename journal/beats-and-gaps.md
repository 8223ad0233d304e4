# Beats, gaps and wake-ups

**The problem.** With seven voters on one machine of 32 cores, a calm window had a p99 of 29 ms over a floor of 23. At twice the rate a rewrite had 45 to 75 ms, where we wanted 35.
We also wanted 0.55 times the cores of release 1.4.0. **All three targets are still missed.** This entry says where the time goes, what we changed, and what stands in the way.

The drills ran on a separate machine of 32 cores, with 1,000 clients and 0.5 to 2 million accounts. Every answer was right.

## Where the time goes

These are means in milliseconds, from the quietest of three runs of ef149bb4. The least is what the distances alone need.

| Stage | Least | 60,000/s | 120,000/s | 120,000/s in a rewrite |
|---|--:|--:|--:|--:|
| Admit and gather, for a parcel each millisecond | 0 | 0.6 | 0.8 | 1.0 |
| Order, with a batch every two or more | 10 | 12.2 | 13.3 | 14.3 |
| Queue and execute | 0 | 1.3 | 2.2 | 3.3 |
| Attest | 3.3 | 3.9 | 4.4 | 5.2 |
| **In all** | 13.3 | 18.1 | 20.6 | 23.8 |
| The window's p99 | 20 | 29 | 36 | 55 |
| The floor's p99 | | 23 | 26 | 28 |
| Cores of the replicas | | 11.7 | 17.3 | 19.7 |

The drill took another 6.5 cores at the higher rate. At the lower one, 1.5 ms of the mean is waiting for the two beats, 1.3 is executing, and 2 is spread over a dozen wake-ups and the proxies.
At the higher one every stage grows, and so does the floor, which does no work. Threads wait for cores, although six are idle on average. We suspect that its kernel packs them onto few.

## The poller, at twice the rate

[The third poller](polling-the-clients.md) (36e1ba35) had never run where cores are short. Each cell is three runs. The host took 23, 19 and 1 s from the unchanged ones, and 30, 1 and 1 s from the others.

| | Unchanged | With the poller |
|---|---|---|
| 60,000/s: p99, ms | 33.8, 29.5, 29.0 | 31.8, 30.3, 30.2 |
| Replicas' cores | 13.8, 11.6, 11.7 | 10.7, 10.1, 10.1 |
| 120,000/s, calm: p99 | 62, 49, 36 | 47, 36, 40 |
| Replicas' cores | 16.9, 16.8, 17.3 | 15.9, 16.1, 16.7 |
| 120,000/s, in a rewrite: worst window | 138, 69, 55 | 68, 54, 57 |
| Replicas' cores | 19.8, 19.5, 19.8 | 18.9, 19.0, 19.3 |

In the quiet runs it saves 0.5 to 1 core at the higher rate, and no wait, so it stays out. The first pair hints that it helps on a disturbed host, but the first run on a fresh machine is usually the worst.

## Beats and time slices

A trial build changed its settings every second, in all processes at once (fb7f9699, "Trial: switch gaps, beats and time slices every second"). Each figure is the median of five seconds at 60,000 a second.

| | p99 in a quiet run, ms | Its floor | The machine's busy cores | p99 while the host took two cores |
|---|--:|--:|--:|--:|
| Unchanged | 28.8 | 23.0 | 22.3 | 35.8 |
| The loop's alarm is a timer of the kernel, and so never a millisecond late | 28.6 | 22.8 | 23.0 | 33.0 |
| With parcels every 0.5 ms | 28.3 | 23.0 | 23.0 | 34.0 |
| With batches every 1 ms instead | 28.4 | 24.1 | 23.7 | 36.7 |
| With both | 28.9 | 24.4 | 23.9 | 33.9 |
| The replicas' threads ask the kernel for time slices of 0.1 ms | 28.8 | 22.9 | 22.5 | 33.4 |
| A thread of idle priority keeps every core awake | 40.2 | 25.9 | 31.9 | 52.1 |

**A quicker beat gives back in waits for cores what it saves in waits for the beat.** At 120,000 a second both quicker beats together lost: calm seconds had 81, 53 and 52 ms in three runs, against 57, 42 and 38 for the usual beats with no gap.
Half a millisecond for 0.7 cores is too little to tell from the noise, and would cost at the higher rate. We kept none of these.

## The clients' gap

Once answers queued for 5 ms, [the earlier rule](what-callers-leave.md) let the gap grow until the messages were few enough, which takes 15 to 25 ms. A client that sends 120 calls a second joins few of them in a shorter one.
So a little queueing bought a long gap, even with cores to spare. One voter on 16 cores, at 300,000 a second in a sweep, had a p99 of 24 to 52 ms with it, and 18 to 44 with none.

- **The gap is now at most the queueing beyond 10 ms,** averaged over about 50 ms. So it never costs more than the queue that it might shorten, and one short stall brings none.
- **The least gap begins at nine tenths of the replica's cores,** and not three quarters. That voter did better with no gap at 89%, and needed one at 96%. [This lost, and was undone](the-least-gap.md).
- **A gap ends once sixteen calls wait,** or 4 KiB of an HTTP/2 connection. It is meant for many quiet clients, and saves nothing on a busy one.

Among seven voters on one machine, the rule makes no difference that we could measure:

| Median seconds of three runs, p99 in ms | Earlier rule | New rule | No gap |
|---|---|---|---|
| 120,000/s, calm | 60, 43, 39 | 58, 72, 41 | 57, 42, 38 |
| 120,000/s, in a sweep | 142, 59, 75 | 122, 56, 55 | 128, 58, 101 |
| Thousands of answers a second when saturated, the mean of four to six seconds | 314 | 316 | 333 |

Each p99 is of only two to four seconds, and those differ by up to a factor of two. We have not timed the new rule on one large voter, or on separate machines.

**Any gap may cost a saturated cluster about 6% of its rate.** We repeated the last row with three voters on ten cores of a busy machine, whose host badly disturbed the second run.

| Thousands of answers a second, the mean of seven or eight seconds | Earlier rule | New rule | No gap | No gap for a client at its limit |
|---|--:|--:|--:|--:|
| First run | 252 | 238 | 258 | 268 |
| Second run | 128 | 110 | 133 | 120 |

The two rules ask for the same gap there, so their difference is the noise. A client at its limit sends as its answers come, and those come in batches, so it should need no gap (e21588e1, "Leave no gap in a client that is at its limit").
We took that out again. In two badly disturbed pairs of runs, the drill's `least_served` was 0.23 and 0.85 with it, and 0.72 and 0.77 without. Other runs of both kinds did not end in time.
So we could not show that the callers' shares stay fair. It is the next thing to measure.
We did not find how the gap would lose that rate. Release 1.4.0 had it too, so it does not explain [the tenth that seemed lost](release-1.5.0-against-1.4.0.md) since then.

## Every way in

These are µs of processor time for a call, through one replica and with its clients in the same process, on four cores of a busy machine. Each is one run, before the change to HTTP/1.1.

| | Small | With 3 KB of arguments |
|---|--:|--:|
| The Go client, 48 connections with 4,000 calls under way | 20 | 47 |
| HTTP/2, 16 connections with 128 each | 32 | 77 |
| HTTP/2, 140 connections with 2 each | 84 | 142 |
| HTTP/1.1, 280 connections | 133 | 236 |
| gRPC's `Call`, with gRPC's own clients | 171 | 224 |

The number of calls that share a message matters more than the protocol does. One reader of the feed added no processor time that we could tell from the noise, at 20,000 small calls a second.

| Change | Before | After |
|---|---|---|
| HTTP/1.1 keeps calls of up to 16 KiB from net/http, and not 2: µs for 3 KB | 227, 209, 220 | 180, 177, 186 |
| Messages and packets get a buffer of the right size at once: KB of garbage for 3 KB from the Go client | 37 | 17 |

**Raw system calls in the Go client lost** (d735c72f, "Keep the Go client's reads and writes from waking the runtime's monitor"). That thread took 7% of the load's profile, and a replica's sockets avoid it.
But at 25,000 a second the drill took 1.58, 1.57, 1.66 and 1.59 cores with them, against 1.73, 1.58 and 1.66. That is too little to make every caller import them.

## What stands in the way

- **The waits** follow how full the machine is. The floor alone takes 23 ms of the 30, and 28 of the 35.
- **The cores** have no large part left outside the state machine. In a profile of seven voters, the loop with its writes to peers took 16%, the clients' readers and writers 15, Go's scheduler 9, its monitor 6, and the log 7.
  A follower writes to its peers about four times for each batch that it handles: 42% are attestations, 28% parcels, 14% acknowledgements and 10% reports. An acknowledgement nearly always shares its packet already.
- Attestations from the furthest site to the others' followers come after the seal that makes them needless. Leaving them out would save a tenth of those packets, by our estimate. We did not build that.

## Wrong guesses

- **That the gap was 6 ms of the wait at twice the rate.** We had compared the median wait with the sum of the stages' means. But a third of the calls are far slower than the rest, so the median is the 75th percentile of the others.
- **That the gap is why a gateway waits longer.** With no gap it waited as long. Its calls cost more to execute.
- **That waking an idle core is the cost,** on this machine. Keeping them all awake made the waits far longer.

# The cost of a message, and bursts

**The problem.** One voter on 16 cores is to take 600,000 commands a second from 2,500 connections. Bursts to ten times the usual rate gave windows of 100 to 240 ms.

*Before* is the same tree with these changes and those of [one way in](one-way-in.md) reverted. The machine was shared, and no figure here is from an idle one.

## The roofline

A profile put a message and its answer at about 22 µs of a replica's time, and a further command in it at about 1 µs. Half of the 22 is three system calls on loopback, and most of the rest is cache misses in TLS and the runtime.
At one command a message, 600,000 a second would take 13 cores. At the longest gap, 25 ms, they would take 2.8. So the number of messages matters far more than our code does.

## Fewer messages

The client kept the replica's gap only up to half of its usual wait. With one voter that is 2 ms, so the gap began to work only once the replica was saturated.
A replica now also names a *least* gap, once it gets 10,000 messages a second for each core. The client keeps that however quick the answers are.
It sends sooner when it has as many calls open as it has lately had at most, since its callers are then probably all waiting.

| One voter on two cores, 320 clients, 37,500 commands a second | The replica's cores | p50, ms | p99, ms |
|---|--:|--:|--:|
| Without and with the new gaps alone, once | 1.56, 1.22 | 9, 13 | 36, 33 |
| Before, twice | 1.53, 1.53 | 5, 5 | 21, 32 |
| After, twice | 1.17, 1.09 | 14, 13 | 42, 34 |

**So it costs up to 8 ms at the median,** where the replica would have kept up without it. At 1,000 commands a second there is no gap, and the p50 was 2.2 ms against 2.5.
A program that spreads a fixed number of waiting callers over many clients at random is slowed by it. We did not measure by how much.

| One voter on 16 cores, 2,500 clients, a million accounts, 600,000 offered; once | Answers a second | Longest wait |
|---|--:|--:|
| Before | 390,000 to 493,000 | 3.2 s, and growing |
| After | 510,000 to 618,000 | 0.67 s |

After, reading and answering took 2.8 of the replica's 8.8 cores. The loop took 0.76 µs a command: 0.21 to take bundles, 0.25 to hand back receipts, 0.16 to forward and 0.11 to order.
We then removed a walk over all waiting parcels and a buffer for each parcel, which were 0.08 µs each in that profile, and did not profile again.

## Cheaper messages

| Change | Gain by itself |
|---|---|
| Encoders of our own | A message of four commands takes 294 ns against 675, and of four answers 236 against 778 (`BenchmarkEncode`) |
| Buffers shared by all connections, no timer for each message, cheaper sockets | Not measured apart |
| Plain HTTP/1.1 calls without net/http | See below. Allocations fell from 70 a call to 35, with the client's |
| gRPC keeps 512 goroutines | About 5%, in four pairs of five. That is within the noise |

| Processor µs a call, with its client's | Before | After |
|---|--:|--:|
| HTTP/1.1, 280 connections | 110, 71, 81, 87 | 68, 67, 54, 65 |
| HTTP/2, 140 with 2 calls each | 42, 33, 28, 49 | 53, 43, 49, 30 |
| HTTP/2, 16 with 128 | 14, 14, 13, 16 | 17, 16, 16, 13 |
| gRPC's `Call` | 69, 78, 75, 89, 105, 108, 106 | 88, 91, 82, 88, 106, 95, 100 |

HTTP/2 and gRPC gained nothing, and **HTTP/2 may have lost a tenth.** A single call pays for a whole ticket. Sharing one among the calls of a read is untried.
Nor did we drop the read that finds a socket empty. It is about a twentieth of a message, and without it a hang-up that comes with the last data goes unseen.

## Bursts

We logged each voter's plan through a burst from 15,000 to 150,000 a second, among seven voters with 1,500 clients. **We had guessed that the leader's window or the clients' limit ramped. Neither was reached.** Two other things did ramp:

- The gap was reviewed four times a second. It now is every 6 to 25 ms, and reached its full length 60 ms into the burst. It then collapsed at each short stall, so it may fall only by half in 25 ms.
- A client's patience grew by an eighth of the way with each answer. Meanwhile it searched again and again, and pings took about a fifth of the replicas' writes. It now learns from one answer.

| Write p99 of the 2 s around a burst or a step, ms | Before | After |
|---|--:|--:|
| Bursts, 1,500 clients | 141, 239 | 81, 80, 82, 117, 154, 245, 87, 122, 80 |
| 5,000 clients go from 30,000 to 120,000 a second, with the old patience | 2,318 | 1,552, 684, 1,700 |
| The same, with the new | | 366, 302 |

**The aim of 70 ms is missed.** In the logged burst, batches waited 30 to 84 ms to be executed, with no queue at the leader. With 5,000 clients the generator itself ran 75 to 740 ms late, and in one run with the old patience a stalling leader handed over.

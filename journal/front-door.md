# What a command costs outside the state machine

**The problem.** With 1,000 connections a cluster sustained 142,700 commands a second, and with 24 it sustained 285,400 (commit 6f13989).
The leader's link of 120 MB/s would also fill before 500,000 a second. Every microsecond that the front door takes is one that execution lacks.

We profiled whole drills with `perf`. With 1,000 clients, the replicas' time went as follows. The first column is at 120,000 commands a second.

| Share of the replicas' processor time | Before | With a gap between messages | With all of this page, and faster execution |
|---|--:|--:|--:|
| Reading commands | 11.0% | 4.5% | 2.7% |
| Writing answers | 10.9% | 3.8% | 2.9% |
| Go's scheduler | 8.7% | 3.9% | 2.6% |
| The loop | 3.7% | 2.6% | 2.7% |
| Other replicas' connections | 4.1% | 3.3% | 2.5% |
| Syncing Pebble's log | 1.9% | 1.0% | 0.6% |

The machine was shared, and the last two columns are of a saturated cluster, which flatters them. They show where to look, and prove nothing.
Most of the first three rows was system calls, TLS and waking goroutines. **Those are paid for each message, and nearly every command had a message to itself.**

## Fewer messages

A client with 240 commands a second has one every 4 ms, so nothing gathers unless something waits. We weighed these, and built only the last:

| Option | Why not, or why |
|---|---|
| One poller for all connections, in place of a goroutine each | It would save a failed read and a wake-up for each message, but no packet, no write and no TLS. It needs Linux, and TLS without blocking |
| The replica holds answers back | That leaves the requests, which are half of the cost |
| Nagle's rule: a few messages in flight for each client | It needs no timer, but a busy client would wait a large part of a round trip even when the replica is idle |
| A fixed pause in the client | It adds to the wait at 60,000 a second, where there is time to spare |
| **The replica asks for a gap between messages, when it gets too many** | Nothing changes at low rates. Commands that arrive together share a batch, so their answers share a message with no further work |

A replica wants at most 2,500 messages a second for each core. Four times a second it scales the gap by how far it is over or under that, up to 25 ms.
When answers take over 30 ms anyway it wants fewer still. A client never waits more than half of its usual wait, since otherwise a caller that waits for each answer would be slowed for no gain.

### A gap that cost more than it saved

With a site lost at 120,000 commands a second, site A's clients crowd onto site B, and every answer takes over 30 ms by distance alone. The replicas took that for load, and asked for gaps of 17 to 22 ms.
That saved a third of a core on machines that had four to spare. To compare rules on the same machines, a trial build changed its rule every 8 s.
Each figure is the median p99 of 12 to 20 seconds, in ms, on seven separate machines with 3 million accounts.

| The gap is at most | Site A lost, 120,000/s | 120,000/s | 240,000/s | 360,000/s |
|---|--:|--:|--:|--:|
| What the replica asks (three runs) | 70, 69, 71 | 34, 38, 37 | 42, 40, 49 | 61, 50, 61 |
| Nothing (first run) | 58 | 31 | 41, with a collapse | collapsed |
| The time that commands queue, as the replica sees it (second run) | 56 | 37 | 52, with a collapse | 117 |
| Twice that | 61 | 35 | 41 | 65 |
| The time that they queue, as the client sees it (third run) | 62 | 37 | 55 | 59 |
| **Twice that** | 64 | 37 | 52 | 57 |

Our first guess was to let the replica judge (commit 97c3ae1). But we think that the queue which collapses is on the client's own machine, whose network carries 80,000 messages a second each way.
Only the client sees that one. Its bound gains about 7 ms with a site lost, and costs about 3 ms at 240,000 a second.

## Fewer bytes

A command of Lanterna's takes 62 bytes before compression. These figures are for batches of 1,000, with the nanoseconds to pack and unpack a command:

| Bytes a command | S2 (90 and 33 ns) | S2, then Huffman (140 ns to pack) | Zstandard (260 to 320, and 60 ns) |
|---|--:|--:|--:|
| Random ids | 34.5 | 32.1 | 29.1 |
| Random ids of 12 bytes | 31.1 | 28.3 | 25.7 |
| **Ids that share 15 bytes, three to a message** | **26.4** | 22.8 | 19.6 |
| The same, eight to a message | 24.0 | 19.9 | 16.6 |

We had expected to need a better compressor, or [the relay](separate-machines.md#one-copy-a-site-against-sending-to-all-six) again. But nearly half of a packed command was its random id.
The Go client now draws 15 random bytes for calls that overlap, and counts in the last. By arithmetic, six copies at 500,000 a second then take 79 MB/s and not 104.
We kept S2, since Zstandard would take an eighth of the leader's loop at that rate. Callers that choose their own ids gain nothing from this.

## Less garbage

Protobuf's decoder took 580 ns and five allocations for a command, and 600 ns and four for an answer. [We once judged](client-protocol.md#the-protocol) that this did not matter, and it did not while messages cost ten times as much.
Decoders that reuse their memory take 100 ns and none, and 200 ns and one (`BenchmarkDecode`). They know only the usual fields, leave the others to Protobuf, and are fuzzed against it.
We left the encoders, which allocate nothing and take 0.6% of a replica.

## Together

Seven replicas and 1,000 clients on a quiet machine of 32 cores, with a million accounts and no rewrite. Commit 45e51b2 ran alternately with itself less these three changes, three times each.

| Offered | | Without | With |
|---|---|--:|--:|
| 60,000/s | p50, ms | 19.1, 17.0, 17.0 | 17.2, 16.6, 17.4 |
| | p99, ms | 34, 32, 31 | 31, 30, 32 |
| 200,000/s | p50, ms | 204, 47, 47 | 40, 35, 43 |
| | p99, ms | 515, 87, 87 | 70, 58, 74 |
| 650,000/s | Answers a second, in the first 5 s | 215,000, 277,000, 280,000 | 282,000, 295,000, 276,000 |
| | In the next 5 s | 225,000, 276,000, 229,000 | 287,000, 293,000, 288,000 |
| | The generator's lag, p99 | 2.5 to 9.8 s | 13 to 21 ms |

The first run without them lost more time to its host than the others. **The gain at the limit is smaller than we expected from the profiles.**
Our explanation is that a saturated cluster already answers in bursts, and clients then send in bursts. What is clear is that the generator now keeps up, and that waits below the limit are shorter in spite of the gap.

## What is left

At the limit, everything in the first table together is about a seventh of a replica's time, and no row is over 3%. The rest is execution and snapshots.
So on one machine the limit is the processor, with seven replicas that each run every command. We did not change Pebble or the transport, since removing both altogether would gain 3%.
On separate machines at 240,000 a second, a replica reads and answers its clients with 0.3 to 0.45 cores, and the test machines' network tunnel takes about 1.3.

# HTTP at full rate

**The problem.** Top-ups reach a carrier's ledger over HTTP, and all our figures came through our own Go client. The first keyed HTTP load
stopped after 158 s, for [want of room for its keys](kept-receipts.md#five-minutes-of-every-call). JSON over HTTP/2 got a 415, so a caller needed
a TLS connection for each call under way: after a one-second outage at 60,000 calls a second, that is 60,000 handshakes.

## gRPC and JSON on one port

The port used to send all HTTP/2 to gRPC. TLS negotiation cannot tell the two apart, since Node.js offers only `h2`, as gRPC does.
So the port now reads as far as the first request's content type, and replays those bytes to the server that it chooses.

A gRPC client sends no request until it has the server's settings, so the port must speak first. **We guessed that it could leave the client's settings
unacknowledged until then.** The conformance suite h2spec waits for that acknowledgement before anything else, and other clients may too.
The port now sends it, answers pings, and drops the chosen server's second acknowledgement.

## net/http's HTTP/2 was the bottleneck

We began with net/http. These are the processor times of a whole one-voter replica for each keyed call under TLS, with a load generator in another process.
The machine was busy with other work, and each is one run.

| Connections, and calls under way on each | With net/http | Now |
|---|--:|--:|
| HTTP/2, 140 with 2 | 99 µs | 23 µs |
| HTTP/2, 16 with 128 | 71 µs | 10 µs |
| HTTP/1.1, 280 with 1 | 61 µs | 48 µs |

**We expected JSON to be the cost, and it was a tenth.** Our whole handler was 27% of the first profile. Most of the rest was net/http handing each request
from its reader to its connection's loop, to a new handler goroutine, back to the loop and on to a new writer goroutine, with headers and body written apart.
That also made a refusal cost most of what an answer did, which is no defence against callers who never slow down.

No library that we know of lets a handler return before it has its answer, and that is what the replica needs, since receipts arrive by the batch.
So package `h2` is our own connection logic over the standard frame and header codecs, as gRPC's is. It takes only whole requests, and gives all but calls to the ordinary handlers.
A call's short way decides nothing by itself: whatever is unusual falls through to the long way, which explains it. HTTP/1.1 stays with net/http, where the cost is mostly system calls.

Arguments that are one flat object are now read without building a map. A fuzz test holds that to the general reader's bytes.

Owning a protocol means owning its attacks, so the package's header lists four bounds, each with a test. Through the port, h2spec 2.2.1 passes 138 of its 145 cases.
Of the others, two are about stream priorities, which RFC 9113 has retired, and one sends a bad preface, which we answer as HTTP/1. Two expect an error for a bad window update
before the first request, and get it only with that request. Two are confused by the second settings frame.

## On separate machines

Two machines of the usual ten were lost, so these runs have **five voters** of 8 cores (two at A, one at B, two at C), and one load machine at each site.
They use 5 million accounts, 1,000 clients with `--lean`, a key on every write and no upgrade. The rate rises every 10 s. Each row is one run, and the hosts took up to a core from each machine.

| Offered a second | 60,000 | 120,000 | 180,000 | 240,000 |
|---|--:|--:|--:|--:|
| Commit 91b9856 with net/http put back: answered | 60,000 | 90,000, then under 17,000 | under 4,000 | under 9,000 |
| Commit 91b9856: answered | 60,000 | 120,000 | 180,000 | 216,000 |
| its worse window's write p99 | 56 ms | 63 ms | 207 ms | 9 s |
| Commit c34b0c1: answered | 60,000 | 120,000 | 180,000 | 231,000 |
| its worse window's write p99 | 186 ms | 158 ms | 278 ms | 2.4 s |

The two runs without net/http answered everything, rightly, and refused nothing. We do not know why the last had such long tails at the low rates.
**At the top, the limit was the load machines:** the generator ran 1.3 to 21 s late, while the replicas had a fifth to a third of their cores idle.
So the cluster's own highest rate over HTTP is above 230,000, and we have not found it.

The run with net/http collapsed, and was stopped. Open requests filled the budget, and one replica closed 1,594 connections, each of which came back with a handshake and its calls.
That can still happen, once 64,000 requests are open at one replica. The drill made it worse, as the next section tells.

## Callers who never slow down

The same five voters, pinned to two cores each, were offered 170,000 calls a second for 20 s with `--no-retry`, which is about 1.25 times what they can answer.

| | Worst rate against the best | p99 over p50 | Least-served client, against the mean |
|---|--:|--:|--:|
| Required | 90% | 3 | 0.5 |
| Commit 91b9856 | 83% | 12.6 | 0.31 |
| Commit c34b0c1 | 91% | 2.0 | 0.74 |

In the first run the replicas executed about 450,000 more commands than there were calls answered. The drill's balancer cancelled and resent every call at a replica whose `/readyz` failed,
even when that replica was only sending new callers elsewhere. No real balancer does that, and it now leaves those calls alone. Other commits landed between the two runs too, so we cannot credit all of the gain to that.
Two and three times capacity are not measured.

## What a refusal costs

A call beyond its caller's limit is refused on the connection's reader, before its body is looked at, with bytes that were prepared once. It never reaches the replica's loop or the log.
`BenchmarkHTTP` counts its clients too, and has one voter where a real command is saved and executed by seven:

| Processor time for each call | Answered | Refused |
|---|--:|--:|
| HTTP/2, 16 connections with 128 calls each | 15 µs | 9 µs |
| HTTP/2, 140 with 2 | 43 µs | 22 µs |
| HTTP/1.1, 280 with 1 | 80 µs | 50 µs |

What is left of a refusal is the socket, TLS and header compression. By the profile, about 5 µs of the first row's is the server's.
`Retry-After` is always 1, since the header cannot say less.

## When a quota is full

`/readyz` fails when the quota of ordinary keys is full, and only reports the other two. Failing for long-lived keys would let one caller take every replica out of the balancer.

**Our first version never recovered.** Receipts expire by logged time, which moves only with commands, and a balancer sends none to a replica that is not ready.
A test that let five-second keys expire found it. A replica now orders a ping four times a second while receipts fill most of a quota.

## Large integers

Quoting only the integers beyond 2^53 would need no flag, but a field's type would then depend on its value, and a caller would first meet the string in production.
Quoting all of them by default would break every caller that has real integers. So a caller asks, with `?integers=strings`, and the OpenAPI document comes in both forms.

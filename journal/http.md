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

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

Owning a protocol means owning its attacks, so the package's header lists its bounds, each with a test. Through the port, h2spec 2.2.1 at first failed 7 cases, and four of those were the port's.
It ignored bad window updates until the first request, and it sent provisional settings that the chosen server then replaced. It now sends the JSON server's settings at once, and only gRPC changes them.
Two cases wanted an error for a stream that depends on itself, although we ignore priorities. The last sends a bad preface, which is now refused if TLS has agreed on HTTP/2.
All 146 cases of its strict mode pass under TLS, and CI runs them. Without TLS that last case cannot apply: its bytes might be a bad HTTP/1 request, so they get a 400.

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

## A cheaper generator, and fewer reads

The lean client still had a goroutine, a context and a timer for each call, and the goroutine's stack had to grow for the JSON decoder. It now ends calls on the connection's reader,
gives them up in one patrol for each connection, and decodes with a library that takes 2.3 µs for an answer where encoding/json takes 4. The Diameter runs can use it for their other commands.

On the replica, **more than half of the door's time was for each packet, and not for each call:** reading, writing and waking goroutines. JSON in both directions was 4%.
The Go client leaves [a gap between messages](front-door.md#fewer-messages) when it is asked to. HTTP callers cannot be asked, so the replica now leaves that gap between its reads of their sockets.
With one replica at 60,000 calls a second on 140 connections, that took a call from 27 µs to 22 (two alternate runs on a busy machine). We then limited the gap to a quarter of the recent wait, since these callers cannot decline it.

Seven replicas and the generator shared a quiet machine of 32 cores, with 1,000 clients offering 130,000 calls a second for 12 s. Old and new ran alternately, three times each.

| | Before | With both changes, and no limit on the gap |
|---|--:|--:|
| HTTP: p99 | 11.3 to 12.4 s | 65 to 73 ms |
| HTTP: the generator's lag, p99 | 10.2 to 11.2 s | 8 to 10 ms |
| Diameter: p99 | 1.5 to 2.2 s | 97 to 282 ms |
| Diameter: the generator's lag, p99 | 1.4 to 2.1 s | 38 to 218 ms |

The lag shows that nearly all of this was the generator's. It is a better instrument, and not a faster system.

On separate machines, commit 8d54ea3 then had seven voters of 8 cores, 5 million accounts and three load machines with `--lean`. The rate rose every 10 s, in one run.

| Offered a second | 120,000 | 180,000 | 240,000 | 280,000 | 320,000 to 400,000 |
|---|--:|--:|--:|--:|--:|
| Answered | all | all | all | all | 282,000 to 343,000 |
| Write p99 | 57 ms | 77 ms | 62 ms | 75 ms | 4 to 10 s |

The earlier runs had five voters and other machines, so this shows a higher rate and does not measure the gain. Above 280,000 both ends gave way: the generator ran 4.8 s late at p99 on a host that took two of its cores,
and the cluster refused 2.4 million times and held two elections. A replica used 3.4 cores, and 0.9 more for its network tunnel. **So we still cannot name the cluster's own limit over HTTP.**

## Callers of a replica that lags

At full size, one run's slowest HTTP call took 2.2 s. The drill's balancer leaves a replica that is silent for half a second, so we infer that this one was alive and answering `/readyz` while it executed late.
A lagging replica fails `/readyz` only if the others have time to spare, and calls that are already there wait in any case.

| Option | |
|---|---|
| Refuse early, with a pointer to a neighbour | It turns a delay into an error, which every caller must then handle. The target allows no refusals |
| Redirect with a 307 | Many clients do not follow one for a POST, and behind a balancer they cannot reach the address |
| Pass the call over the replicas' own connection | It needs new packets, timeouts and failover, and would queue behind the log that the replica is late with |
| **Pass it through the Go client** | That already resends safely, fails over and prefers its site. It needed one field, the caller's name, which only a voter may set |

The replica passes calls on when the governor would send Go clients away for lag. Calls that already wait go too, if they have a key or only read, and the first answer wins.
**Our first draft let the copy choose its own deadline.** With a key that is kept for one second, a copy sent two seconds later would have run again. It now carries the first try's deadline, until which the receipt is always kept.
A refusal ends a call only when both tries have ended, and is unknown if either may have run.

**We also passed the neighbour's refusals back, which was a bug.** The audit saw a new voter, not yet promoted, pass calls on. Its neighbour rightly refused it, and callers with sound credentials got a final 403.
A learner now passes nothing on. But neighbours learn of a change of voters at different moments, so the cure is more general: a neighbour's refusal never reaches the caller, and the replica serves that call itself.

A frozen machine passes nothing on, so [the API's page](../docs/api.md#a-slow-or-frozen-replica-over-http) advises a limit on the first try, and the drill can follow that with `--first-try`.
These are single runs on one busy machine:

| Slowest call | Without | With |
|---|--:|--:|
| Passing calls on: one voter gets a fifth of one core for 4 s, at 20,000 calls a second | 383 ms | 306 ms |
| The write p99 of its first 2 s | 289 ms | 169 ms |
| `--first-try 120ms`: one voter is frozen for 3 s, at 6,000 calls a second | 633 ms | 178 ms |

The first two rows gain little, because that voter's front door starved with the rest of it, and its balancer left it after half a second either way.
At full size on separate machines, one run of 190 s through a rewrite at 60,000 calls a second, without `--first-try`, then had a slowest call of 116 ms and a worst window of 46 ms (commit 8d54ea3).
We do not know that any host stalled in it, so it shows that the target can be met, and not that the 2.2 s is cured.

With one voter stopped for 30 ms in every 200, the slowest call took 73 ms, against 69 ms before the fault. Its `/readyz` answered 503 from 0.7 s after the first stall until 0.7 s after the last.

## Callers who never slow down

The same five voters, pinned to two cores each, were offered 170,000 calls a second for 20 s with `--no-retry`, which is about 1.25 times what they can answer.

| | Worst rate against the best | p99 over p50 | Least-served client, against the mean |
|---|--:|--:|--:|
| Required | 90% | 3 | 0.5 |
| Commit 91b9856 | 83% | 12.6 | 0.31 |
| Commit c34b0c1 | 91% | 2.0 | 0.74 |

In the first run the replicas executed about 450,000 more commands than there were calls answered. The drill's balancer cancelled and resent every call at a replica whose `/readyz` failed,
even when that replica was only sending new callers elsewhere. No real balancer does that, and it now leaves those calls alone. Other commits landed between the two runs too, so we cannot credit all of the gain to that.
Two and three times capacity were [measured later](overload-again.md), with the first balancer.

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

# Hundreds of connections full of sound calls starved a replica

**Found by** the developer of [the tolls](grpc-and-stream-floods-starve-a-replica.md), a model.

**How it showed.** One name flooded one voter of three from 600 connections, for ten seconds. That voter had one core, and the others shared a second with the clients.
Another name made a call every 20 ms. Each figure is from one run, on a busy machine.

| Flood | Before: calls, median and worst wait | After |
|---|---|---|
| Single gRPC calls | 10, 8 ms, none within 10 s. The replica stopped serving twice | 122, 27 ms, 0.8 s |
| HTTP/2 | 30, 292 ms, 1.3 s | 195, 27 ms, 0.2 s |
| Framed streams | 39, 248 ms, 1.0 s | 64, 73 ms, 1.1 s |
| HTTP/1 | 168, 42 ms, 0.1 s | 179, 35 ms, 0.1 s |

**Cause.** Places in the queue are shared by name, but Go shares the processor by goroutine. The loop, and the other caller, each waited for 600 readers at every step, and over gRPC for the 60,000 handlers that those began.

**Fix.** A name with over 16 connections for each core reads in slices of 8 KiB for each core, in every protocol. Between two slices, everything else that is ready runs ([slice.go](../../internal/server/slice.go)).
The flood itself gains too: 140,000 of its gRPC calls ran, where 1,200 had.

**What is left.** Streams fill the leader's queue, in which every call waits, as in any overload. With 2,000 connections the worst waits were 1.1 to 1.8 s, and the replica went on serving.

**Test.** `TestMoreConnectionsGainANameNoMoreOfTheProcessor` fails without the fix.

**Cost.** An atomic load for each read, and an atomic addition if the name has that many connections. Neither was measured.

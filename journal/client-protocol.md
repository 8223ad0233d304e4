# gRPC streams and HTTP, on one port

**The problem.** A thousand clients send 60,000 commands a second, and one day 500,000. People must also get by with
curl and grpcurl. The log spike showed that talking to clients costs more than consensus: a bare echo took 2.0 cores,
and a whole leader 2.3.

## The protocol

An echo server at 60,000 commands a second over 1,000 connections, on loopback (spikes/log at 7852344):

| | Server µs a command | p50 / p99, ms |
|---|---|---|
| Framed TCP | 33 | 0.32 / 0.9 |
| gRPC stream, static windows | 49 | 0.46 / 17 |
| gRPC stream, default windows | 61 | |
| connect-go stream | 63 | 0.36 / 13 |
| gRPC unary | 54 | 20 / 54 |

**Our first guess was framed TCP, and it was wrong.** On separate machines, sending every client to the leader failed at
120,000 a second even over framed TCP (p99 about 300 ms), most likely for packets on one link. With clients spread over
their own site's replicas, gRPC streams had a p99 of 7.7 to 10.4 ms at that rate, against 5.5 to 9.9 ms for framed TCP.
That is a small price for a protocol that every language has. So we use gRPC streams with static windows, and keep a
unary call for people.

A message carries whatever is ready when the stream can take it. There is no timer, so an idle client waits for nothing.

`BenchmarkWrites` runs clients, TLS, the server and a real one-voter replica in one process, with 4,000 writes outstanding.
These figures are from 8 threads of a machine that was busy with other work, so take them as floors:

| Connections | Commands a second | Allocations a command, in the whole process |
|---|---|---|
| 1 | 347,000 | 10 |
| 48 | 303,000 | 16 |
| 1,000 | 64,000 to 83,000 | 30 |

The cost is in messages, not in commands. With four commands outstanding on each of 1,000 connections, hardly any share a
message, and the profile is system calls, TLS and the scheduler. So we kept the generated Protobuf code: a codec of our
own would save a few allocations where they do not matter.

## One port

We chose among these by reading, and measured none:

- gRPC's `ServeHTTP` inside net/http is the least code. But it replaces grpc-go's transport, on which the figures above rest.
- Looking at the first request's content type needs a second HTTP/2 implementation in front of both servers.
- **Splitting by HTTP version** needs three bytes: HTTP/2 is gRPC, and HTTP/1 is JSON.

The catch is that curl offers HTTP/2 under TLS. It offers HTTP/1.1 as well, while gRPC clients do not, and the server
chooses. So we prefer HTTP/1.1. Real curl and grpcurl both work unchanged. We lost JSON over HTTP/2, and [later won it back](http.md#grpc-and-json-on-one-port).

## Descriptions ride on the stream

A reply is wire bytes, readable only with the description of the version that ran it. If clients fetched that on demand,
all of them would stall for a round trip at the very moment of an upgrade, and could hold an answer that they cannot read
when a replica dies. So a stream sends each description once, with the first reply that needs it. Lanterna's takes 8.5 kB.

## A client that does not read

Receipts are handed over on the replica's loop, which must never wait. Bounding the commands on a stream is not enough:
16,384 replies of 128 KiB are 2 GiB. Closing the stream would punish a client that is only unlucky. Instead, past 8 MiB
of unread replies, each further one shrinks to a refusal marked unknown, and a resend fetches its receipt.

## A review of the way past gRPC

Someone who had not written [the bypass](one-machine.md#past-grpc-on-its-own-connection) read both of its ends. They then sent 1,440,000 commands, 20,000 at a time, which is more than a stream's window,
while connections were closed, answers held back and replicas cut off. Each was answered and ran once, and no goroutine was left over.
The reading found [one bug](bugs/first-release.md), in the queue before it, and one cost that we keep: while a stream's window is full the replica reads nothing else on that connection,
so that client's pings and requests for status wait behind its commands. It still gets pulses, and other connections are not held up.

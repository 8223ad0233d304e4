# Floods over gRPC and streams still starved a replica, and so did hang-ups

**Found by** a review of the documented limits, and an independent test of stops, both by models.

**How it showed.** We measured 28 floods again, each from 24 connections of one name, against one voter of three that had one core. Another name made a call every 20 ms for four seconds. Each figure is from one run, on a busy machine.
The floods that [the pace](a-flood-starves-a-replica.md) covers did little harm. These did:

| Flood | Before: answered, median wait | After |
|---|---|---|
| None | 172, 2 ms | 169, 2 ms |
| gRPC calls that are reset at once | 0, and the replica said `joining` | 127, 11 ms |
| gRPC settings | 2, 1.6 s | 168, 3 ms |
| gRPC streams that end at once | 7, 228 ms | 170, 2 ms |
| HTTP/2 calls that are reset at once | 11, 372 ms | 126, 11 ms |
| The OpenAPI document | 5, 945 ms | 118, 11 ms |
| Malformed calls on a stream | 2, 899 ms | 175, 2 ms |
| Calls padded to 900 kB | 2, 1.8 s | 120, 11 ms |
| Requests for a pulse | 3, 1.5 s | 171, 2 ms |
| 2,000 calls and a hang-up, from 100 connections, under a memory limit of 300 MiB | 4 to 8, 276 to 826 ms | 68 to 76, 22 ms |

The 29 s of `joining` that was once seen after hang-ups did not recur, with the fix or without.

**Cause.** Only HTTP paid for work that runs no call. And each new stream was a new client with a full share of places, while the calls of those that had hung up still waited.

**Fix.** All such work adds to a toll, which the name pays before its socket is read again, whatever the protocol ([toll.go](../../internal/server/toll.go)). A name that is a second in debt loses its connections, and handshakes take turns while it dials again. A name's streams get no places while its ended ones hold 16,384.

**What failed.** Forgiving every debt beyond a second let hang-ups through, since they pay afterwards. Charging a debtor 50 ms for each new connection stopped them. But by our reckoning, sound clients that dialled again would then have kept their name in debt for ever, so a connection that is turned away costs nothing.

**What was left.** [Hundreds of connections full of sound calls](many-connections-starve-a-replica.md). Bare handshakes from 600 left the other name waiting for 0.7 s.

**Test.** `TestAFloodThatRunsNoCallIsCutOff` and `TestHangingUpGainsACallerNoPlaces`.

**Cost.** An atomic addition for each read and each gRPC frame, which was not measured. A name that floods also loses its sound calls at that replica.

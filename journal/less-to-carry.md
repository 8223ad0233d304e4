# Less to carry

The aim was to remove what the project had twice, or no longer needed. **It removed duplicates, but hardly any lines.** The figures are at the end.

## One rig, and one roof

The drill and the audit each had their own code to start, kill and damage replicas, and their own TCP proxy. When voters gained a witness in memory, the drill's kills learned to destroy it and the audit's did not.
So the audit's power cuts had silently become restarts of a process. Now both use `internal/proof/rig`, where `PowerCut` and `Crash` are two named things.

The rig judges nothing, and a lint test keeps the audit from importing anything but the rig and the public packages. Each keeps its own layout, since they ask different questions:
the drill has three sites with their distances, and the audit a mesh whose every direction can be cut. We expected the drill's proxy to serve the audit as it was. It could not, without making faults gentler:
it buffers 8 MiB during a cut, and drops connections that were abandoned during one. [Changed tests](changed-tests.md) lists what differs now.

The audit, the comparison, the Spin models and the harness of the command's scripts moved under `internal/proof`. `cmd/drill` and `workloads` stay where users type them, and `packaging` builds what ships.

## Does going past gRPC still pay?

The Go client used to open its stream with gRPC, and then send the messages in frames of its own, between gRPC's bytes on the same connection ([why](one-machine.md#past-grpc-on-its-own-connection)).
Since then the client has learned to leave gaps between messages, so we guessed that the gain might have gone. It has not.

`BenchmarkOffer` runs 1,000 clients over TLS against the real server, with a backend that answers at once, and reports the processor time of both ends and of the generator.

| Microseconds of processor time for a command | Plain gRPC stream | Tunnel | Framed protocol |
|---|---|---|---|
| 60,000 a second, alternately | 47, 46, 47 | 36, 34, 40 | |
| 10,000 a second, all three at once | 53, 62, 51, 59 | 57, 46, 60, 52 | 45, 38, 40, 42 |

Both rows are from a machine with several times more runnable threads than cores, and in the second the generator ran seconds late. Two more sets at 60,000 a second were useless:
a starved run puts more commands in each message, so each way ranged from 1.4 cores to 3 or more. Take it that gRPC costs about a third more, and that the framed protocol is no dearer than the tunnel.

| Option | Why not, or why |
|---|---|
| Delete it, and use gRPC streams | A third more processor time in the replica and in every caller |
| Keep the tunnel | It is the least code, but nobody else can speak it, and a full stream stalls every other request on the connection |
| An HTTP upgrade | It works without TLS, but adds a round trip to every new connection, and so to a failover |
| A preface on a connection of its own | A client could not tell an older replica from one that has just died |
| **ALPN, and a length before each message** | Chosen. It costs no round trip, and an older replica simply chooses `h2`. A dev cluster has no TLS, and gets gRPC streams |

[The protocol](../docs/grpc.md#the-framed-protocol) needed two things that gRPC had provided. One is a last message that says why the stream ends.
The other is a ping: a client pings before it uses a replica, and doing that by gRPC would have doubled the handshakes of a failover. Other requests dial gRPC when they first need it.

**What we did not foresee:** release 1.0.0 was already fixed, and its clients speak only the tunnel. Replicas must be upgradable before their callers, so they still accept it, in `framed/tunnel.go` and a few lines of the server.
No current client uses it. We ran the commands of both releases against replicas of both, in one cluster. So this change added about 290 lines, of which about 100 can go with support for 1.0.0.

## What was needless

Almost nothing. `staticcheck` is clean. `deadcode`, with tests and every build tag, finds only `View.Caller` and its helper in the SDK, which are there for rules to call.
The largest repeated runs among the new lines are lists of imports. We deleted `witness.Forget`, which only the drill had used.

## The size, before and after

Lines of Go, without blank lines and whole-line comments:

| | Commit 6f13989 | Now |
|---|--:|--:|
| Shipped: the command, the client and the SDK | 28,799 in 38 packages | 44,060 in 60 |
| Generated from the `.proto` | 3,352 | 5,515 |
| Examples, with the Diameter gateway | 2,166 | 4,414 |
| Not shipped: drill, audit, simulator and other harnesses | 12,873 | 19,445 |
| Not shipped: tests and their rules | 15,687 | 24,015 |

The growth came with permissions, the feed, the archive, HTTP/2, the gateway, witnesses and changes of voters.

One write from the Go client, through a follower, is handed from one goroutine to another **12 times, as it was**. We counted that, and the packages, by reading the code.

| Where | Hand-offs |
|---|---|
| The client | To its writer, and from its reader back to the caller: 2 |
| The follower, on the way in | From the stream's reader to the loop, and from there to the leader's connection: 2 |
| The leader | To its loop, and from there to each voter's connection: 2 |
| Each voter | To its loop, to the lane that saves and back, and to a connection with the attestation: 4 |
| The follower, on the way out | The attestation to the loop, and the receipt to the stream's writer: 2 |

Executing takes two more, and those of the machine's workers, but it runs while the batch is being saved. A gRPC stream would add four.

The write passed through 20 of our packages: `client`, `api`, `schema`, `bypass`, `server`, `budget`, `traffic`, `node`, `transport`, `storage`, `replica`, `consensus`, `attest`, `machine`, `crew`, `table`, `pages`, `kept`, `sandbox` and `past`.
It now passes through 28. `framed` replaces `bypass`. Five were split from `replica` (`order`, `wire`, `apply`, `loop` and `govern`), and three do new work: `cluster` checks the permission, `witness` notes the save, and `recent` keeps the write for the feed.

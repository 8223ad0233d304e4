# Connections between replicas

Every command waits for a round trip between replicas, and a healed partition should be over at once.

**Frames on TCP, not gRPC.** In spikes/log at 7852344, an echo over raw TCP with 16 connections had a p99 of 0.5 ms, and
1.7 ms over a gRPC stream. Peers need no generated API. We also want to own the queue, so as to throw it away.

**Silence ends a connection.** TCP doubles its wait after each loss, so it can stay quiet long after a partition heals, and
then deliver everything that it held, oldest first. `TCP_USER_TIMEOUT` would bound that, but only on Linux, and not through
a proxy. So each end gives a sign of life when it has had nothing to send for 100 ms. One that waits a second
to read anything resets the connection, and drops its queue. An end that is too busy to read is not waiting, and still gives its signs.

**One connection for two voters.** At first each dialled the other, and sent on its own connection alone. That needed no rule for who dials, but
TCP then acknowledged nearly every frame with a packet of its own, and liveness needed a second protocol running backwards.
Now the lower number dials, and frames go both ways (be629b0). It is less code, and [it cut the waits on one core](one-core.md#one-connection-for-two-voters).

**Attempts overlap.** An attempt to connect that began in a partition may hang. A short deadline would shut out slow
networks, and a long one would delay recovery. So a new attempt starts every 300 ms, each may take 3 s, and the first to
finish wins. A late loser must not displace the winner, so a connection counts only once its dialler speaks on it.

**Strangers wait in a lobby** of 256, for 3 s at most. When it is full the oldest goes. Refusing the newest would let
idle strangers keep a peer out.

## Measured

On loopback with TLS, through a proxy, on a busy machine, while there were still two connections:

| | |
|---|---|
| Round trip, 100 bytes | 104 µs |
| Round trip, 40 KiB out | 429 µs |
| First frame after a silent partition of 2 to 3 s heals, worst of 8 | 281 ms |

The proxy makes those partitions. We have not measured one made by dropping packets.

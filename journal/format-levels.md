# Format levels

## The problem

Rulebook replaces its rules while it serves, and could not replace itself. A binary read one format of snapshot, packet and disk, each with a number of its own,
and two binaries that hashed differently would have accused each other of a fork. Nothing in CI noticed when a change altered a format.

## What we chose

There is one number, in the replicated state, and an operator raises it. [docs/levels.md](../docs/levels.md) says how it behaves.

| Option | Verdict |
|-|-|
| A version for each format, negotiated by each pair of replicas | Rejected. Hashes must agree among all replicas, and with a log that was written years ago |
| The level rises by itself once all binaries are new, as in etcd | Rejected. The moment when the last binary is replaced is just when an operator most wants a way back |
| Each voter logs the levels that it supports, and the state machine checks the raise | Rejected. The logged word is stale as soon as a binary is rolled back, so a replica must defend itself anyway. Asking every voter at the time of the raise is as good, and adds no command |
| An operator raises it, after a survey of the voters | Chosen |

## The state's level comes too late

Our first design relied on the state alone: an old binary halts when it executes the raise. But a halted voter goes on saving the log and voting, by design,
and any voter saves far ahead of what it has executed. At level 2 it would then count quorums by a membership that it could not read.

So the first byte of every packet is the highest level that its sender knows of, and a disk is marked with that level before it saves anything that came with it.
An old binary leaves the cluster at the first such packet, and does not start on such a disk. That took the place of a format byte, and costs nothing.

## What the fixtures hold, and what they leave free

Each level has a real voter's disk, a backup, and a line for each batch of the log: the running hash, the digest, and a hash of the snapshot's header that would be written there.
We first meant to hash whole snapshots. But the modules in one are compressed, and its records come in the table's order, so a newer library or a change of partitions would have failed the test and harmed nobody.
The price is that a writer of records which changes together with a reader of both forms would pass. Only a roll back to the older binary catches that.

A level's fixtures take 2.4 MB, nearly all of it two modules of the smallest rules that we have.

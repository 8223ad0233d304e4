# Executing before commit

A replica executes a batch as soon as it has it, and a new leader may replace that batch. The first design kept
`execute(view, batch)` apart from `fold(changes)`, so that such changes could be thrown away.

We did not build that. With a batch each millisecond and 10 to 30 ms to commit, a read would look through that many
layers of changes before the table, and every write would be made twice. The digest, the quotas, the counts by layout and
the sweep's order would each need a layered twin. All that would be paid on every command, for something that happens
only when a leader changes.

So the machine changes its state in place, and remembers for each unsettled batch:

- the old bytes of each record that it changed, which costs one copy of bytes already in the cache;
- which receipts it kept;
- a pointer to the versions, staged modules and migration, which are immutable and copied when they change.

`Rewind` plays that back, and `Settle` drops it. A command's own writes still wait in a small buffer until it succeeds,
since the conversions that it caused must stay when its writes do not. The drafts of [parallel execution](parallel-execution.md)
are one layer, and last for one run. A rehearsal can run on a machine restored from a snapshot.

One case needed care. A snapshot may be reading a receipt that a rewind takes back, so those bytes stay where they are,
and later receipts start a new bucket.

Every batch of every scenario is applied, rewound and applied again. `TestRewindLeavesNoTrace` strays down false branches
through two migrations and a repair, with snapshots open, and compares all that can be seen after each step.

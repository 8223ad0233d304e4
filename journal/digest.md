# The digest and the chain

Replicas compare a digest of their whole state every 10,000 commands, which is six times a second. It cannot be
computed from 9 GB each time.

## A sum of hashes

The digest holds the sum of a hash of each record, so a write subtracts one hash and adds another. From
spikes/store at 7852344, for one 300-byte record:

| | xxh3-128 | SHA-256 | BLAKE3 | LtHash16 |
|---|---|---|---|---|
| ns an update | **40** | 576 | 646 | 4,443 |
| Cores at 500,000 a second | 0.02 | 0.29 | 0.32 | 2.2 |

We chose xxh3, seeded for each cluster. It finds accidents. It would not stop a replica that crafts collisions,
but neither would Raft. LtHash16 would, at the cost of nearly a whole command's budget.

Kept receipts are summed in the same way. Versions, staged modules and the migration are hashed when they change, in
the encoding that a snapshot uses, so the two cannot drift apart. The versions have a hash of their own, and a sweep
step does not pay for years of them.

The *chain* hashes each receipt with the chain so far and with those sums. We had planned to hash each command's writes
too, but the sums already stand for them.

## What a sum cannot see

A bit that flips in memory changes no sum. So a snapshot hashes everything afresh as it writes, and compares that with
a sum kept for each partition; a difference names a few hundred keys. Overwriting the damaged record does not hide it,
since the wrong hash is subtracted. A split would have hidden it, had we summed both halves afresh, so the second half
gets the first one's remainder. `Restore` computes the whole digest again.

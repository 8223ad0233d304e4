# Quotas that fit the machine

The defaults were 16 GiB of records and 4 of receipts on any machine, and records could have 24 at most. A hundred million of Lanterna's accounts count 33.3 GiB,
and five minutes of keys at 300,000 a second, with their minute of grace, 6.1. The guard on memory wanted 58 GiB for that, and 69 for quotas that leave it below their alarms.

## The guard

It allowed records a quarter more for gaps, and gave a sixth of any machine to the Go heap. Up to about the former defaults it is unchanged. Beyond them:

- **Records get a sixth more.** Garbage is now [compacted at 9% on average](tails-and-stocks.md), where it was 17%, or 33% ahead of a sweep.
- **The heap stops at 6 GiB,** until that is a tenth of the state. It holds calls in flight, which do not grow with the records. `GOMEMLIMIT` follows the same rule.

With snapshots back to back and a rewrite, the state machine held 100 million accounts in 37.4 GiB, its own heap and 0.5 GiB of receipts included.
The guard allows 40.1 for that state, and 6 more for the heap. That was one run, of the state machine alone.

A machine with 62 GiB to use thus gets 39 GiB of records and 6.9 of receipts.

## Who chooses

Quotas are replicated, so no replica can derive its own.

| Option | Verdict |
|---|---|
| `init` fits them to its own machine | Wrong when a laptop makes a cluster for servers: they would be smaller than before |
| The same, but never below the former defaults | Kept. The guard protects smaller voters, as it did |
| `quotas --fit` asks the replicas | Kept, for machines that differ from that one, and for clusters that have been raised or moved |
| The leader refits them by itself | Not built. The state would have to remember which quotas an operator chose, and a small voter that was away would come back to quotas that it cannot hold |

Default quotas now fill a large machine. At first, raising one there was refused unless another was lowered, which broke scripts and the alarms' own advice.

| Option | Verdict |
|---|---|
| The client lowers the quota of records by what the receipts need, down to 16 GiB or its alarm | Kept. The quotas still fit, and no result changes |
| The same in the server | Not built. A resent request would become another command under the same id |
| Leave room for every raise that 1.2.0 took | Not built. A machine of 64 GiB would get under 24 of records |
| Let the quotas outgrow the machine, and rely on the guard | Not built. The guard refuses deletes too, and does not count observers |

Level 4 allows 256 GiB of records, and 128 of each kind of receipt. That is a quarter of each pool, which leaves room for overdrafts, indexes, and a view that holds everything twice.

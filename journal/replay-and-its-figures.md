# One history, replayed every way; and what a command costs

**The problem.** Replicas differ in all that is local: batches, engine, partitions, what they ran and undid, and when they were restored.
None of that may reach a receipt or a digest. And replicas that agree can all be wrong, so agreement is not enough.

**The test** is `internal/proof/replay`. It records a history of 44,655 commands through all ten modules, one command at a time, and holds every
receipt to the independent model. The history has resends, senseless arguments, and pauses of up to 20 days. The test fails unless it met a listed
set of decline reasons and rare states, such as a full pool. Each replay must then match every receipt, and the digest and chain at every boundary.
A rewind first runs a batch that never happened, with a later time. A snapshot is written after the machine has moved on, and some must fall inside a migration.
Four paces of sweep must leave every account the same. With the build tag `qemu`, a copy built for arm64 must give the same digest after every command.

It found no fault in the core. Its one failure was our own wrong guess: we expected a resend just after its deadline to be reported as unknown.
Receipts expire in buckets, so it may still get its first receipt, which is the better answer. The test now allows either, and nothing else.
To see that the test can fail, we planted four faults, and it caught each:

| Fault | Caught by |
|---|---|
| A conversion sees the current time, not the activation's | The model |
| v3 does not convert the money that reservations hold | The model |
| A pool holds 65 reservations | The model |
| A rewind does not revive expired receipts | The replays with rewinds |

**The figures** come from `BenchmarkRewrite5m`, pinned to one core: 5 million accounts, the traffic of `rewrite-5m.json`, and an id on every write.
Commands are timed after 65 s of traffic, when 3.3 million receipts are kept and as many expire as arrive. We ran it once at [the baseline](baseline.md)
on a quiet machine, and three times on a very busy one (a load of over 100 on 32 cores). Quiet made little difference.

| | Target | Quiet | Busy: median | Busy: range |
|---|--:|--:|--:|--:|
| A command, under v1 | 5 µs | 4.65 µs | 4.60 µs | 4.41 to 5.76 |
| A command, under v3 | 5 µs | 4.76 µs | 4.56 µs | 4.53 to 4.91 |
| A record swept to v3 | 3 µs | 2.85 µs | 3.07 µs | 2.63 to 3.12 |
| A record swept to v5 | 3 µs | 2.57 µs | 2.57 µs | 2.40 to 2.98 |
| The conversion alone, to v3 and to v5 (`BenchmarkConvert`) | 3 µs | | 2.00 and 2.08 µs | 1.82 to 2.22 |
| Provisioning an account | | 4.9 µs | 6.0 µs | 5.9 to 6.1 |
| The process's memory over the records' bytes, keys left out | 1.6 | 1.24 | 1.24 | |
| The same, with a minute of receipts | 1.6 | 1.50 | 1.50 | |

**The first version missed,** at 5.5 µs a command. A profile gave 1.0 µs to the rules, 1.5 to the codec, 0.8 to finding the record, 0.7 to storing it,
0.5 to receipts and 0.3 to the reset. Finding records and receipts was nearly all waiting for memory, one miss after another.
A batch holds about 60 commands, so their misses can overlap. The machine cannot know which record a call will read, but it can guess
that the first argument names it, and a wrong guess costs only time. Run side by side, that took a command from 5.57 to 4.98 µs under v1, and from
5.41 to 4.89 under v3. The rest came from doing the same for compaction and expiry, and from hashing long records faster.
Rules whose first argument is not their key get no such help.

# Every panic and fixed limit in the log's way

A command that ends one replica's process ends all of them, again at every restart. So we read `machine`, `sandbox`, `schema` and `replica` for each `panic` and each fixed limit, and asked what input reaches it.
The arguments below come from reading the code, unless they name a test.

## Panics

| Where | Panic | What reaches it |
|---|---|---|
| `pages/index.go` | Too many keys hash alike | [It is gone](bugs/chosen-keys-crash-every-replica-for-good.md). The table refuses that one call, and the receipts' index overflows |
| `table/record.go` | A key or value is out of bounds | Nothing. `Put` and each conversion are checked against limits that genesis holds to at most the table's, and a rewind puts back only what was stored |
| `machine/undo.go` | A rewind to where no batch begins | Nothing. The applier and the replay name only the end of a batch that they have not settled |
| `pages/pool.go` | A pool is past 64 GiB | No call. See the quotas below, and the first of the open points |
| `pages/map.go` | The system refuses to map or unmap memory | The host is out of memory, as when Go's own heap cannot grow |
| `sandbox/instance.go` | `errStopped` | It unwinds one call, and is always caught, by the engine or by `host` |
| `sandbox/instance.go` | A bug in the codec, outside the guest | **Changed.** It was raised again, and ended the process. It is now an error, as it was inside an import, so the replica halts and goes on voting. The codec's fuzzers know no such input |
| `meter` | A refusal | It is caught, and refuses the module |
| `meter` | A bug in the meter | **Changed.** It ended the process, often on a goroutine of its own. It now reaches the caller, and `Load` makes it an error, so the voter says that it cannot run the module. The fuzzers still see it |
| wazero's compiler | Its own checks | **Changed.** They were caught only with one worker, and a replica with four cores had more. A replica now compiles with one. We know no module that makes it panic, so no test shows this |
| `replica/log.go` | `logFailure` | The disk, and no command. It is caught, and halts the replica |
| `consensus/log.go` | Batches outside the log | Nothing. The applier, the feeder, `dropEnd`, `ReadLog` and `ReadReleased` each check the range first, the last two against what their client asks |
| `consensus/log.go` | Raft's own checks | Its messages, which only voters send. It never reads a command |
| `consensus/node.go` | Raft's settings | Nothing: they are constants |

`TestAPanicOfTheHostIsAnError` holds one of the changes, and the meter now starts no goroutines. Compiling with one worker makes a large machine take all of Lanterna's 0.6 s of processor time in a row, at an upgrade and at a start. We did not measure that again.

## Fixed limits

| Limit | What happens at it |
|---|---|
| Keys, records, replies, records touched | That call fails |
| Arguments, modules, chunks, relays, quotas, a receipt's life | That command is refused |
| Fuel, 16 MiB of memory, the meter's stack, the arena | That call fails, or that record is stuck. [Bulky arguments](bugs/caller-undoes-an-upgrade.md) are refused, and [what is stored can be read](bugs/stored-record-can-never-be-read.md) |
| The engine's stack: 50 MB compiled, 2,000 frames interpreted | The meter allows 1,500 frames, and [a module whose frames could pass 37 MB](bugs/wide-calls-halt-every-replica.md) is refused, or interpreted if it is a version already |
| The meter's and a description's limits | The module is refused |
| 400 keys in a crowd | That call is refused |
| A cell's size in 16 bits, a value's length in 24, a partition's bytes in 32 | A record takes at most 4,113 units, and a partition 400 records |
| A slot's reference in 32 bits | It reaches all 64 GiB of a pool, [for receipts too](bugs/receipt-references-wrap.md) |
| A kept receipt of 1 MiB | A reply has at most 128 KiB, and a reason under 1 KiB |
| The quota of records, at most 24 GiB | A call that would add bytes is refused. It counts 32 bytes more for each record, which is about what its cell and its slot take |
| The quotas of receipts, at most 12 GiB each | Keyed calls are refused, and [expired receipts are cleared as fast](bugs/expired-receipts-outgrow-their-quota.md) |
| The undo logs | [Each record once in a batch, and 64 MiB in a turn](bugs/undo-log-takes-gigabytes.md) |
| The workbench of 64 MiB, for exports and rehearsals | It places a record without spare capacity if need be, so it holds whatever a guest's arena can |
| A deadline in six bytes, a life in 32 bits | Both are clamped as they are read, and a life over `LongLife` is refused |
| Stuck keys, staged modules, free text | The list is cut short, the oldest module is evicted, and the text is clipped |
| 63 voters | The change is refused before it is ordered |
| A command that does not parse, or an unknown level | Replicas halt, by design. The client port encodes every command itself and checks a raise, and a voter parses what an observer sends |
| A parcel of 2 MiB, a batch of 64 MiB | A larger parcel is dropped before the log. A batch takes no more parcels past 128 KiB |
| The replica's queues, replies, readers and boots | It refuses with a retryable error, drops the reply, or hands over the lead |

## What can still stop every replica

- **A conversion that makes the records far larger, below level 3.** Those logs must replay as they did, so only [the rehearsal](bugs/rewrite-outgrows-the-quota-unseen.md) guards against it. From level 3 the quota does (`TestAMigrationWaitsForRoom`).
- **Quotas above the hosts' memory.** `rulebook quotas` refuses to raise them that far, but `init` cannot know the hosts, and a later host may be smaller. No result may depend on a host's memory, so the state cannot guard against it, and a test would have to exhaust a host.
  At the very highest quotas of receipts, a snapshot that stays open while all of them expire and are replaced could also fill their pool.
- **One batch that replaces much of a large state.** Its undo log holds a copy of each record until the batch is released. `TestOneBatchHoldsLittleOfALargeState` is expected to fail.

**Attack.** An independent reviewer closed a fourth way: a version with huge frames is now [interpreted](bugs/wide-calls-halt-every-replica.md). The fuzzers of commands, snapshots and host calls ran only at level 1. They now run at level 3 too, and in about half a minute each found no panic.

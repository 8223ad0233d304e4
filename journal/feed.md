# The feed

**The problem.** Nothing could be got out of a cluster: no record of charges for billing, and none for a subscriber's statement. A replica must now keep at least
the last minute at 60,000 commands a second, which is 3.6 million commands. It had about 400 MiB to spare under its limit of 4 GiB, and its tail already depends on the
machine lane's one serial goroutine, on the loop, and on the garbage collector.

## Where the last minute lives

We weighed these on paper, and built the last.

| Option | Why not |
|---|---|
| Events that the rules emit, in the replicated state | New work for every author of rules, in every digest and snapshot. The command is in the log already, and its receipt in the attested hash |
| Lines of JSON, made as each batch is released | A line of Lanterna's takes 288 bytes, so a minute is 1 GB. Every replica would encode them, whether or not anybody reads |
| The released batches and their receipts, kept on the Go heap | Replicas run with `GOGC=300`, so each live byte may take four |
| Only receipts in memory, and the arguments from the log | Every reader would read the log's store, and trimming the log would depend on readers. It would save about half of 40 bytes |
| A file | A second stream of writes, on the disk whose syncs are in every commit |
| Compressed blocks | At S2's usual speed it would take the serial goroutine about three times what the window does now |
| **The machine's own bytes, appended to pages outside the heap** | |

A record holds the arguments and the reply as they are. It leaves out the time, version and caller when the record before it has the same, names the method by its position,
and gives a key as an offset into the arguments when it is found there. We guessed 60 to 90 bytes a command, and planned for compression on that guess. It is 39.

**The loop takes no part.** The first sketch had the loop append each released batch and wake the readers. Then a reader that holds the lock at the wrong moment stalls the loop,
and each batch needs a buffer on the heap until it is released. So the machine lane appends writes as it runs them, before they are final, and cuts the window back when
it rewinds. Readers look every 20 ms at the released index, which the loop was publishing anyway. The price is 10 ms of lag on average. The lane shares a lock with readers,
who hold it only to copy 64 KiB.

**Measured** with `BenchmarkFeed`, on the headline's commands under v3, with two machines taking the same batches in turn:

| | |
|---|--:|
| Commands in 256 MiB | 6,797,078, or 113 s at 60,000 a second |
| Added to each command on the machine lane, the median over 7,000 batches | 31 ns, of 4,067 |
| Allocations for each write | 0 |
| One goroutine, from the window to lines of JSON | 2.1 million commands for each second of processor time |

A Diameter request is larger: 62 bytes of arguments and reply, against 34. By that sum the window holds about 67 s of them at 60,000 a second, which is why it is not smaller.

**In a whole cluster** on one machine of 32 cores, we ran `saturate-5m.json` with its rate changed to 240,000 a second for 32 s, which fills the window during a rewrite.
Runs with the window alternated with runs in which the one line that appends to it was deleted (at 05a7043). That machine could not answer so many either way, so all six were overloaded.

| | Without the window | With it |
|---|--:|--:|
| A replica's peak memory, in MiB, against a limit of 4,096 | 3,601, 3,454, 3,599 | 3,886, 3,918, 3,813 |
| Answers a second, from 5 to 30 s | 185,000, 185,000, 196,000 | 219,000, 179,000, 194,000 |
| Cores of the busiest replica | 3.11, 3.06, 3.08 | 3.14, 2.97, 3.12 |

So the window costs its size, and no speed that these runs can show. It leaves under 200 MiB to spare, which a longer overload's receipts could use up.
The last run also had the drill's reader. All 7,254,899 writes matched, with a lag of 481 ms at p99.

## Reading

**Catching up** was measured on one replica with TLS and 3 million writes, on 20 cores that had a load of 70 to 125 from other work. So these are low.

| Reader | Writes a second | The replica's processor time for each |
|---|--:|--:|
| `rulebook feed`, 6 runs | 329,000 to 481,000 | 0.7 µs |
| curl over HTTP/1.1, 3 runs | 906,000 to 1,015,000 | 0.8 µs |
| curl over HTTP/2, 3 runs | 707,000 to 822,000 | 1.1 µs |
| `rulebook kafka`, 6 runs | 95,000 in the one at a load of 124, and 211,000 to 364,000 in the others | |

The exporter took 3.5 µs of processor time for each write, and 125 MB. Looking up a key that none of those writes had touched took 0.13 s.

**The Go client decodes for itself,** from wire bytes and each version's description. We expected that to spare the replica most of a reader's cost. It saves a tenth, since
encoding Protobuf costs nearly what our hand-written JSON does. It stays, because callers get typed replies without parsing JSON.

**HTTP/2 had to learn to stream.** Our server sent a response only when its handler returned, and curl and Go both choose HTTP/2 under TLS. A flush now sends a part,
and waits until the client's window has let it out, so a reader that stops holds one part.

**A stream that cannot go on ends with a mark that carries the error.** A line of a third kind would break readers that know only writes and marks.

**Any change of history stops a reader.** We considered naming each write's history after the term of its batch. A reader would then pass a harmless `vouch` without noticing, by Raft's own rule
for matching logs. But `resolve` changes results without changing batches, so that rule would miss it. An override is rare, and an operator is already at work when it happens.

## Kafka

| Where the cursor lives | |
|---|---|
| In a file beside the exporter | Lost with its machine |
| Nowhere: read the last record of each partition | The partitions advance unevenly, and an idle one says nothing |
| In a Kafka transaction with the records | Repeats would vanish only for consumers that read committed records, and we have no real broker on which to trust it |
| **The last record of a compacted topic, written after the acknowledgements** | Any cursor that was ever written is true, so two exporters at once need no lock |

The first cursor is saved before the first record. Otherwise an exporter that began at `now` and crashed within a second would begin again at a later `now`.

Two minutes is too short for a broker's outage. So the exporter takes what the replicas have dropped from the archive, and keeps the replayed state until it is back on the live feed.

## Checking it

The simulator reads every replica's window whenever it looks at its status, through all its elections, forks and snapshots, and holds them to each other and to the answers.
It catches a window that is not rewound, one that hides a snapshot's hole, and one that repeats a write. The drill does the same against real processes, with hashes of each write on its disk.
In a small drill that killed the leader and then killed, froze and cut off the reader's source, all 18,597 writes matched, and the lag was 28 ms at the median, 388 ms at p99 and 659 ms at most.

**Not tried:** a real Kafka, and filling in from an archive at full size.

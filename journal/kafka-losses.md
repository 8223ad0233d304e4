# When Kafka loses what it has acknowledged

## The problem

An independent review restarted a test broker from an earlier copy of its disk. The topic ended with 20 of 30 writes, and the exporter logged nothing: franz-go takes a new epoch after `OUT_OF_ORDER_SEQUENCE_NUMBER`, and goes on.
It also found that a compacted topic kept 2 of 20 writes, and that the exporter exited when a broker denied its topics for 20 s.

Going on is worse than the gap alone. Consumers keep each key's highest `order`, so once a later write has landed, they drop the lost ones even if those are sent again.

## Options

| Option | Verdict |
|---|---|
| `StopProducerOnDataLossDetected` alone | It passes the review's case. But it sees nothing while the exporter is idle or stopped, and the restart trusts a cursor that may have survived in another partition |
| The cursor in the same transaction as the writes | Not built. A transaction is no more durable than each of its partitions |
| Save each partition's end, and compare | Cheap, and kept for the check each second. Another producer can fill the lost stretch up |
| **Save each partition's last record, and read it back** | Chosen, for the start and after each failure. It costs one batch of each partition |

**Where to go back to.** The last surviving record names an index, but in a quiet partition that may be days old, far beyond the replicas' feed. An earlier cursor is nearer, but compaction kept only the last.
So a cursor's key now has the number of trailing zeros of its serial number. Compaction then keeps about one for each doubling of age, at most 65, and the search doubles its step likewise.
In the test, with 20 cursors compacted, the loss of one write costs at most 3 repeats, and the loss of ten at most 10.

**Who tries again.** If the client retries, a batch that waited out the broker's absence lands on the shortened log. Sequence numbers stop it only if the broker still knows the producer.
So the client sends nothing twice, and any failure ends the attempt. The next has a new client, and checks first. The price is that an ordinary change of leader repeats one round.
It also gave every wait its cause, which the client had kept to itself, and ended the special cases of an unknown topic and a proxy.

**A trap.** The feed from an archive keeps its replayed state between queries, and assumed that none goes back. It would have skipped the stretch that was asked for again.

**A wrong guess.** At first only a run's first attempt created topics, so as not to undo a deletion. A test of power cuts under load then lost the cursor's topic whole, and the exporter waited for ever. Every attempt now creates what is missing.

**Another.** A new client for each attempt asks the seeds in their turn. With one seed down behind a proxy, attempts succeeded only by luck. Each now replaces its seeds with the brokers that are running.

## Left

A write can still overtake a loss, if leadership moves and no request fails, or with two exporters. The offset that comes back shows it, and the exporter says so and sends the lost writes.
An alarm at the replicas would need a new report from the exporter. The cause is in its log and its `--stats` instead.
Only franz-go's test broker was tried.

## Cost, and what a review changed

The exporter and three test brokers ran in one process, on five busy cores, for 6 s: 60,000 writes a second over 12 partitions, while all leaders were dealt anew at intervals.

| Leaders move | Worst lag of 1.2.0 | With a pause that doubled for each short attempt | With one that doubles only without progress |
|---|---|---|---|
| Never | 38-83 ms | 221-226 ms | Not run again |
| Every 2 s | 55-102 ms | 153-174 ms | Not run again |
| Every 0.3 s | 75-86 ms | 2.7 s, with under half delivered | 184 ms, with 0.7% repeats |

Processor time for a write, brokers included, was 5.3 to 7.0 µs, against 5.5 to 6.1.
Attempts that each lasted under a second saved no cursor, so the ticker now outlives them.

Two exporters that begin together have a series each, and compaction keeps the cursors of whichever saved last. The other went back to the start of its run: 400 repeats for a loss of 10. Each now keeps its own cursors in memory too.
In 24 runs of the test of power cuts with two exporters, a consumer missed nothing. In 4, one exporter took the other's resent writes for a write that had overtaken, so that message says "may".

# A thinner step of the sweep

Workers already [convert ahead of the sweep](converting-ahead.md). But a step still took 120 to 260 ns a call on the goroutine that every command waits for.
It read a label in each record's page, and copied every record that a call had converted, from cold memory.
And when the workers fell behind, they converted the farthest partitions while the step converted the nearest alone.

## What we kept

- **A worker builds the whole new chain,** with copies of the records that are already converted. The step only points slots at it.
- **An item is one cache line,** and a record that changes keeps its place in the order. Listing a partition sorts by counting.
- **Workers take the nearest partition.** A step that finds its own in hand converts another meanwhile. So steps that come faster than conversions use every worker.
- **The lead grows gradually,** by one partition for every two that are passed, up to sixteen for each worker.
  Lending 16 MB at the first step had every worker convert flat out for 25 ms, just when all calls convert their own records too.
- **A worker looks for a job after every record,** and not after sixteen.

## Figures

`BenchmarkStep -records 8000000` in `internal/machine/table` times the steps alone, with everything prepared, and one call for each record swept. Twice, in turn, on a busy machine:

| | ns a record |
|---|--:|
| 27c786c7 | 185, 144 |
| The first two changes | 55, 58 |

We did not measure those two apart, nor the gain of the last three by themselves. All of them, with the new engine, rewrote
[200 million records in 74 s](tails-and-stocks.md#at-full-size) beside 784,000 calls a second, on 16 cores. That is 2.7 million a second.

## The limit

A step reads an item from another core and compares two pages of slots, which is about 25 ns of misses a record.
A worker takes about 1.5 µs for one, of which 1.1 is the sandbox and the codec. So sixteen cores could convert ten million a second if they did nothing else,
and the steps would then take half of one. Beside calls, the cores are the limit: the run above kept fourteen busy.

A step could adopt a whole page of slots that a worker had made, at a few misses a partition. We left that out.
It needs a second path for partitions that have changed or that a step ends in, and workers convert during a step anyway.

A step's limits stay at 4,096 records, 2 MiB and its fuel, at every level, since they bound how long one command holds up the rest. A faster sweep has more steps.

## What went wrong

The first version never called the function by which a step helps. Every result was right, so no test of results could fail. `TestAStepConvertsOtherPartitionsWhileItsOwnIsInHand` hung, and showed it.

# The undo log kept a copy of a record for every write, so one burst took gigabytes

**How it showed.** One batch of 3,500 moves between two records of 60 KB held 457 MiB until it was settled, on every replica.

**Who found it.** An independent review of release 1.1.0.

**Cause.** Each write copied the record that it replaced, and the batch's undo log kept every copy. A turn of the machine took up to 64 batches by their size in the log, and settled none of them meanwhile.

**Fix.** The undo log now makes its own copies, and past its first megabyte it keeps each key once. The workers' copies, and the arena that dated them, are gone: sparing only the large records would have left the same bug at 8 KB.
A replica's turn also ends at the first batch that takes the unsettled logs past 64 MiB, so that the next turn can settle. It always applies one batch, because the seal that releases a batch may lie in a later one, and a full stop could wait for ever.
So a batch holds at most a megabyte and one copy of each record that it replaces. That can still be much of the state, if one batch rewrites much of it. The replay outside a cluster still settles once in 64 batches. No result changes.

**Test.** `TestABatchHoldsLittleMemoryUntilItIsSettled` failed before the fix. `TestATurnStopsWhileMuchIsUnsettled` holds the end of a turn, and the table's model test reverts long logs across sweep steps.

**Cost.** The old record is now copied by the one goroutine that gives calls their turns, and not by the workers. In two runs each of `BenchmarkWorkers`, with two workers, 300,000 accounts and batches of 120, a command took 3.2 and 4.0 µs before and 3.4 and 3.4 µs after, with the other changes to the machine included.
The host was busy, so that shows only that the cost is small. More workers were not measured, and would feel it more.

**Attack.** An independent reviewer read the log against sweep steps, changes of layout within a batch and the rehearsal's use of it, and found no fault there.
The replay outside a cluster, which archivers and restores use, held 322 MiB for 11 MiB of records. It now ends its turns as a replica does, and `TestAReplayHoldsFewCopiesOfTheState` failed before that. Only its run from a bound to the next seal cannot settle.
One batch can still hold a copy of every record that it replaces. That is a stated limit, which `TestOneBatchHoldsOneCopyOfWhatItReplaces` bounds: a batch may be replaced until it is released, so either the old records stay, or a rewind must rebuild the state from a snapshot.
A second reviewer read the change to the replay, and found no fault: each turn runs at least one batch, and a bound counts as reached only once its commands have run.

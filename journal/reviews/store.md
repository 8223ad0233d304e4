# Review: tails, stocks, the sweep and derived quotas

An independent review of [tails and stocks](../tails-and-stocks.md), [the thinner step](../a-thinner-step.md) and [quotas that fit](../quotas-that-fit.md).

## Found and fixed

| Fault | Fix | Test |
|---|---|---|
| One flipped bit in a tail's address stopped the process, or sent the next write into another record | A bit of parity, and a check against the pool. A damaged cell is never overwritten | `TestAFlippedBitInTheWayToATailIsReported`, `TestATailOutsideThePoolIsReported` |
| Derived quotas fill their machine, so a raise that 1.2.0 took was refused. So was the raise that an alarm asks for | The quota of records makes room | `TestRecordsMakeRoomForReceipts`, `TestRecordsMakeRoomOnAnObserverToo`, `TestDerivedQuotasHinderNoRaiseOfReceipts` |
| `quotas --fit`, which we advise after a raise of the level, could lower a quota below what it held. Calls were then refused | It is refused | `TestFittingFillsNoQuota` |

## What held

- **Tails under views, undo and the sweep.** `TestAgainstAModelBesideOtherGoroutines` writes views and converts on goroutines of their own. It passed 500 histories under the race detector.
  The detector sees only the heap, so for that run all of the pool's pages were put there.
- **Splits in shards, and retiring pages without a lock.** The models' tables were too small to reach those. `TestShardsSplitSideBySideUnderAView` does, and passed five times in the same run.
- **Results below level 4.** A thousand combinations of quotas at each of levels 1 to 3 gave the receipts, chain and digest of 27c786c7. So did `BenchmarkMachine -level 3` through a rewrite, on one, two and three workers.
- **One and two cores.** On one, a rewrite did 134, 170 and 148 thousand calls a second, against 124, 156 and 137. Two smaller runs on a busier machine did 123 and 138, against 151 and 153.
  On two it did 236 and 289, against 286 and 258. We read that as level.

## What remains

- By reading, a step may wait for a worker to finish a whole partition, even if it needs only a few of its records. That is at most one step's fuel and one conversion, at that worker's pace.
- `init` on a larger machine than the voters' leaves them to the guard on memory, until `quotas --fit`. That guard does not count observers.
- A damaged length of a record, or a damaged slot, can still stop the process when a call reads it, as in 1.2.0.

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| `operating/quotas` | The new largest quota, and the new sum. It also runs `--fit` | As strict. The new line needed a machine of about 2 GiB, and now needs no size. The tests above assert the exact values |
| `tools/console-quotas` | Sets the former defaults first | As strict. That is never a raise, so it passes on any machine |
| `TestAgainstAModel` | Resizes records, starts at high addresses, and returns stocks before counting pages | Stricter |
| That, `TestSweepsArePreparedBesideChanges` and `convertAhead` | Interrupt as often for each record as before, and lend the same 128 partitions | As strict |

# Review of the block engine

An independent review read the engine of [drafts](../drafts.md) against its safety argument. It found no wrong receipt, state or line of the feed.

## What it tried

`TestBlocksWeatherStorms` is new. Its histories have no script, and run at levels 1 to 4, mostly with a digest at every index. They have few keys, full crowds, reused ids,
nearly full quotas, short probations, rollbacks, schedules and jumps of 16 days.

- 400 storms passed on 2 to 17 workers, 100 with `GOMAXPROCS=1`, 30 under the race detector with `GOMAXPROCS=2`, and 10 on arm64 under qemu. So did 40 new medleys, on up to 32 workers.
- 300 storms at levels 1 to 3, one command at a time, gave the same receipts, feed, chain and digest as commit b6bf7d19.
- Halts within a block were only read. `TestAHaltInABlock` has one without a listener.

## What it found

**The feed's head could move back.** A prepared run that began a block set the head to the last write, though later reads had been published. A reader then asked again
without a pause, until the next `Publish`. `TestARunThatBeginsABlockHidesNoPublishedIndex` failed before the fix.

**Commit 579a1ae1 very probably ended the rare failure of `TestScenarios/refused-upgrades`.** An earlier test in the package loads a module without WASI imports. That left an empty host module
in the tests' shared cache, under an address that a later one could take. So the scenarios never failed when run alone. After 100 such loads and a collection,
b6bf7d19 failed in 9 fresh processes of 9, and the present code in none of 8. The product does not use that cache.

**Lingering workers keep their cores from other processes.** Commit 7e614846 had them yield between looks. We took it back, since the lint rule "the core has no world" forbids that system call.
These are three alternating rewrites of 500,000 accounts at level 4,
each process with 7 workers on the same 7 cores. The host was overloaded, so the rates are rough. We measured neither an idle machine, nor 16 workers, nor a cluster's latency.

| Thousands of calls a second (processor µs a call) | One process | Three together |
|---|---|---|
| Spinning, as now | 740 (8.9), 231 (9.9), 179 (10.6) | 677 (9.8), 668 (9.8), 313 (11.1) |
| Yielding | 789 (8.6), 411 (9.1), 356 (9.6) | 801 (8.8), 587 (9.0), 430 (8.9) |
| Never lingering | 743 (8.2), 205 (9.6), 196 (9.6) | 762 (8.6), 421 (7.8), 377 (8.9) |

## Changed tests

| Test | Reason | Verdict |
|---|---|---|
| Those of crew, kept, past and rehearsal; `TestWorkersHoldFewLargeReplies`; `miscompiledRules` | New signatures and shared helpers | The same assertions |
| `TestOldRecordsLastUntilSettled` | Its bounds are the product's constants | Still sound: it allows 4.5 MB, and a log of every write has 8 MB. It uses too few chunks to reach either their old bound or the new |
| The planted bug `feed-repeats-a-write` | Its code moved | Caught at the first seed. It covers only writes that are added one by one; the medleys and storms cover prepared runs |
| `TestBlocksComeToWhatOneCommandAtATimeDoes` | The review shared its code with the storms | If the sweep has since converted a scene's record, it now expects exactly that conversion |

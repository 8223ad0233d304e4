# Using every core

At 30 million accounts and cold keys, a replica of commit 6f13989 answered about 150,000 commands a second during a rewrite.
One goroutine was then full, while up to half of its eight cores were idle. Storing and compacting records took 57% of that goroutine,
and giving each call its turn took 35%. Our earlier benchmarks had missed this, since they used at most 5 million accounts and warmer keys.

`BenchmarkPeak`, in `internal/proof/replay`, reproduces the ceiling on one state machine. After each phase it checks every receipt,
the running hash and the digest against a run that applied one command at a time.

## What we kept

The machine applies consecutive calls as a block: all workers execute them optimistically, one goroutine validates them in order,
and all workers commit them. The [package's header](../internal/machine/machine.go) explains why the results are those of one command at a time.
There is one worker for each core, up to 16.

We reshaped the machine first, with no change to any hash (commit 6c8bddc), and only then made it faster.

- **One record for each key that a call used** replaced drafts, revisions and steps. The worker does the hashing and copies the old record
  for the undo log, so validating a call compares a pointer and reads no record.
- **A sweep step is a block of its own.** It used to run in the midst of calls, and had to detect each one that it met.
- **Idle workers convert ahead of the sweep,** and stop within 16 records when a block needs them. That replaced a second set of goroutines.
- **Records are committed by ranges of hashes, and the index of receipts by shards of ids** (835862b). Inserts and deletes are parallel too.
  Only splitting a partition, or taking one back from the sweep, waits for the end. Snapshots load in the same way.
- **A partition that the sweep has yet to rewrite may hold a third of garbage,** and not a sixth, since the sweep will drop it for nothing.
  The prototype allowed half, and a whole rewrite then took 17.0 GiB against 15.2.
- **Calls are grouped by every argument that has been seen to be a key** (e6b978d). Before, one transfer into a hot account
  invalidated all the later calls on that account in the block.

The machine is easier to explain, but it is no shorter: the parallel commit and the parallel load added more lines than the reshaping removed.

## Figures

Commit f9504a2 with 8 workers took turns with the first design on 4, a hundred batches at a time, on virtual machines of 8 cores.
There were five pairs of runs on three hosts, with 20 million accounts, since two states of 30 million did not fit on the disk.
The new figures include a cheaper sandbox, which landed meanwhile.

| Traffic | Before, thousands a second | After | Ratio in each pair |
|---|--:|--:|---|
| Cold keys, in a rewrite | 188–213 | 407–575 | 2.16, 2.58, 2.70, 2.77, 2.82 |
| Cold keys | 264–376 | 437–661 | 1.60, 1.66, 1.76, 1.93, 1.98 |
| Warm keys | 287–350 | 443–619 | 1.53, 1.54, 1.77, 1.92, 1.94 |
| 30% transfers | 241–317 | 405–548 | 1.65, 1.72, 1.99, 2.15, 2.16 |
| 30% of the calls to one account | 147–170 | 195–264 | 1.24, 1.47, 1.53, 1.55, 1.63 |
| The same, and every transfer pays it | 140–150 | 183–241 | 1.28, 1.37, 1.37, 1.49, 1.61 |
| One core, in a rewrite (four pairs, 3 million accounts) | 63–94 | 92–139 | 1.42, 1.43, 1.46, 1.48 |

| | Before | After |
|---|--:|--:|
| Loading the state, in seconds | 12.6–15.7 | 4.8–11.3 |
| Median wait for a batch at 60,000 calls a second, in ms | 1.12–1.27 | 1.03–1.21 |
| The same, in a rewrite | 1.12–1.71 | 1.18–1.55 |
| Memory in mid-rewrite, in GiB | 9.05–9.09 | 8.87–8.97 |

The machine's own share was measured before the sandbox changed, with 10 million accounts, three times each. A rewrite went from
207–271 thousand calls a second to 501–527, and cold keys from 324–494 to 719–829. That version was worse in two ways. A hot account ran
at about 0.8 of the old rate, and the median wait at 60,000 a second in a rewrite rose from 1.1 ms to 1.6, because each step cut
a batch into halves too small to share. Grouping by every key and waking a worker for each 20 calls, and not 40, were our answers.

On seven separate machines with 30 million accounts, one run that offered 450,000 commands a second in a rewrite was answered at
367,000 to 457,000, with 15.1 GiB on the replica that we watched. Its answers were checked, but we ended it before the final accounts were read.

## What lost

These prototypes took turns with 6f13989, three times each. The figures are their rates over its rate.

| Design | Rewrite | No rewrite | 30% transfers | Hot account |
|---|--:|--:|--:|--:|
| Compacting later, on 4 workers | 1.13–1.15 | 1.00–1.04 | 1.05–1.07 | 0.98–1.06 |
| And committing records on 8 workers | 1.74–1.87 | 1.15–1.31 | 1.15–1.34 | 1.01–1.10 |
| And sharding receipts | 1.80–1.92 | 1.26–1.39 | 1.43–1.54 | 1.01–1.04 |
| **And workers writing the undo log, which we kept** | 2.01–2.10 | 1.45–1.54 | 1.50–1.72 | 0.99–1.07 |
| And each worker owning a range of keys, written in place | 2.10–2.25 | 1.51–1.62 | **0.52–0.58** | 0.88–0.89 |

Owners gain about 5%, but every call with two keys then runs alone. Commit 5a3adbb holds that design, as a patch to 6f13989.
With 6 million accounts, reusing the cells of converted records gained 9 to 14% in a rewrite, roomier cells 22 to 24%, and eight workers alone 9 to 21%.

### Waking workers faster

On separate machines at 240,000 calls a second, a trace showed each woken worker waiting half a millisecond for a processor while cores were idle.
We blamed Go's scheduler, which wakes threads one after another. To cancel the differences between hosts, a trial build changed its method every second.
These are the medians over seven replicas, in a rewrite.

| Trial | Share of the time that the validating goroutine was busy | Cores |
|---|--:|--:|
| Sleeping on a channel, as before | 85% | 3.8 |
| Sleeping on a futex, which bypasses the scheduler | 89% | 3.6 |
| Spinning for 150 µs before sleeping | 84% | 4.2 |
| Four workers that spin for a millisecond | 83% | 4.8 |
| *In a second run:* as before | 87% | 3.8 |
| Committing on as many workers as executed | 87% | 3.8 |
| **And spacing sweep steps out, up to 2,048 records or 8 ms** | 80% | 3.8 |

Only the larger steps were worth having. At 60,000 calls a second they took the busy share from 58% to 48%.
The wait had another cause: the share followed the time that each host stole from its virtual machine. It was 50% with none stolen,
87% with 0.7 cores stolen, and 95% with 1.35.

## Wrong guesses

- **That our prefetching overlapped its loads.** Go checks a pointer for nil by reading through it, so taking the address of a slot waited for the page's first
  cache line, one page at a time. That was 5% of a replica's CPU time, in a function that only multiplies. We did not time the cure on its own.
- **That a buffer which shrinks frees its memory.** Stale pointers in other reused slices kept its old arrays alive: 60 to 80 MB, which the collector's
  headroom multiplies by four. Workers now take fixed chunks, and those slices are cleared.
  On `saturate-5m.json` at 1.5 times its rate, a replica's peak went from 4.07 GiB to 3.23, in one run each. Other work crowded that host, so the second run
  answered only about 110,000 commands a second, and the drill failed it because some of its backlog waited past the clients' one-minute deadline.
  A quiet host would answer more, and so keep more receipts.
- **That a busy share measures capacity.** A replica that was 84% busy at 240,000 a second applied 440,000 when full, since larger blocks cost less for each call.

## Where the limit is

In one profile from separate machines, about 1.1 µs of each call could run only on the validating goroutine: parsing, keeping the receipt, the running hash
and the sweep's steps. That allows about 900,000 calls a second there. Cores run out first: a call in a rewrite costs 10 µs of CPU time, over half of it in the sandbox.
The calls of one account are serial by their nature, so a hot account gains only what its calls get cheaper.

Writing a snapshot still takes about a core, mostly to compress it, and makes every write go to a new cell. We did not make that cheaper.

# Drafts: deciding calls on the workers

At commit 27c786c7 the state machine was no faster on 16 workers than on 8. One goroutine gave every call a turn of over a microsecond. It parsed the call,
made every decision, encoded and hashed the receipt, copied the old record twice and wrote the feed. On 16 cores, fewer than 6 were busy.

`BenchmarkMachine`, in `internal/proof/replay`, measures the machine with the feed, the rehearsal's memory and the replies, over a whole rewrite.
Its traffic has new keys, pings, resends, keyed calls and a probation, and a sweep step in every batch of 1,000.

## What we kept

A worker now makes a *draft* of each command: its receipt and all its changes, encoded and hashed. One function decides that, from a *standpoint*
that guesses ahead of the command's turn and knows in it. One goroutine checks the guesses in order, adds up the sums and extends the chain.
Only a suspect gets a turn, which is 0.13% to 0.28% of the benchmark's calls. [accept.go](../internal/machine/accept.go) has the safety argument.

- The commit's workers fill the undo log and the trace, encode the feed and keep the replies, in runs of 64 commands.
- The rehearsal's memory shares the undo log, and no longer copies it.
- Of a busy key's records, only the first in each batch is logged and only the last is stored. Each is hashed once, and not twice. The chain needs that one hash, so each is still packed.
- Workers wait a bounded time for the next phase, and only when told that it is coming. Between blocks they do so only if the caller has a backlog.
- Memory that another core had last is asked for some steps ahead, with the processor's prefetch instructions.

### Why conflicts are not found by shard

The [prototype](designs-that-lost.md) found them in a phase of their own, and checked quotas against upper bounds. Whatever it could not bound fell back to a second engine.
But the chain is serial, so one goroutine must visit every command anyway. If it also makes the checks, they are exact, and it works while the others are still drafting.
Quotas, probations and the end of a migration then need no special cases, and a block has one barrier fewer.

The price is that this goroutine takes 170 ns a call on a quiet core, and about 300 on a busy host. Finding conflicts is about 35 ns of that.
With 16 workers it keeps up. With 32 it does not.

## Figures

These are thousands of calls a second at level 3, with the same modules, on an idle 32-core virtual machine, **one run each**. Where both sides finished, their chains were equal.
They include the same day's changes to storing, the sweep and the codec.

| Whole rewrite | 27c786c7 | Drafts | Ratio |
|---|--:|--:|--:|
| 30 million accounts, 16 workers | 264 | 983 | 3.7 |
| The same before the rewrite | 485 | 1,522 | 3.1 |
| 8 workers, beside other runs | 455 | 692 | 1.5 |
| 16 workers, half the calls on two accounts, beside other runs | stopped after 140 s | 748 | |
| 4 million accounts, 16 workers, 30% on one account | 146 | 286 | 2.0 |

The 264 is low: smaller states gave the old engine 316 to 443 on 16 workers. Against its best, the 455 on eight, the ratio is 2.2.

The runs beside others shared their machine unequally. So we repeated them with 3 million accounts, alternately, on a busy host.

| Whole rewrite | 27c786c7 | Drafts |
|---|--:|--:|
| 8 workers | 386, 395, 464 | 783, 776, 883 |
| 16 workers, half the calls on two accounts | 407, 308, 409 | 963, 736, 935 |

### Each change by itself

These have 3 million accounts and 16 workers, on the idle machine, one run each. Two runs of one build differed by 2% in the rewrite, and by 10% before it.

| Build | Steady | Rewrite | Processor µs a call, in the rewrite |
|---|--:|--:|--:|
| The old engine, with the new storing and sweep | 279 | 316 | 12.2 |
| And workers that stay awake (51b083ad) | 279 | 498 | 23.9 |
| And drafts (7161000d) | 1,206 | 639 | 19.9 |
| All changes | 1,407 and 1,561 | 908 and 927 | 17.1 |
| All but staying awake | 1,153 | 847 | 15.1 |
| All but the hints | 1,376 | 847 | 18.3 |

We did not build the shorter turn by itself, since drafts contain it. Its prototype gained 1.5 times, or 1.24 in a rewrite.

### What it costs elsewhere

These are medians of three alternating runs on a busy host, where repeats differed by up to a half.

| Thousands a second: steady, rewrite | 27c786c7 | Drafts |
|---|--:|--:|
| 1 core | 180, 149 | 232, 184 |
| 2 cores | 342, 213 | 375, 229 |
| 4 cores | 660, 439 | 731, 474 |

One run on the 32-core machine had the opposite order in the rewrite: 94, 203 and 303 against 87, 167 and 272. There the new engine's neighbours kept 24 cores busy,
and the old one's about half as many. Two processes that shared one core took the same time in a rewrite, within 7% either way.

At 60,000 calls a second on 8 workers, a call takes 8.2 µs of processor time against 9.5, or 12.3 against 15.7 in a rewrite.
At 200,000 on 16 it takes 6.0 to 7.2 against 8.4 to 9.7, or 10.5 to 11.9 against 10.5 to 14.2.
**A machine that is behind keeps all its workers' cores busy,** and about a fifth of that is waiting. Each worker keeps up to 6 MiB between blocks, where it kept under one.

## What lost

| Trial | Result |
|---|---|
| 32 workers | 897 in a rewrite, against 1,017 for 16, at twice the processor time. The cap stays at 16 |
| The accepting goroutine waits 50 µs before it helps, among 12 or more workers (aea06e2c) | 908 against 914 |
| One worker for each 32 calls, also when they are asleep (fdfcae21) | At 200,000 a second, 10.0 µs a call against the old engine's 6.6. Fifteen came, each with cold caches. Their number now grows by a square root |
| All workers stay awake beside one busy account | 25 µs a call against 14, at the same rate. The largest group now bounds their number |

## Wrong guesses

- **That a thin turn would cost 100 ns.** At first it cost 360, and the profile blamed hashing. Much of it seems to have been writes that waited for other cores to give up their lines.
- **That the accepting goroutine held up a rewrite.** A trace of the shares showed every worker busy until the last few microseconds. A call just takes half as long again when all cores work.
- **That only a commit calls `CommitShard`.** We moved the emptying of its lists to the commit's end, while loading had begun to call it repeatedly.
  Slots went in twice, and a cleared receipt was found again. `TestConvertingAheadChangesNothing` caught that before it was merged.

## Where the limit is

In a rewrite on 16 workers, a call takes about 830 ns: 480 to draft, 100 to commit, 100 for the sweep's step, 80 to plan and 55 for the rest.
The work itself is about 9.5 µs, or 600 ns on 16 cores, and over half of it is in the sandbox. The hardware would allow 0.9 µs a call.

A sweep step still ends a block, since it changes the table that the workers read. They convert ahead meanwhile. Blocks that span steps might gain 15%. We did not build them.
A worker that loses its processor holds up only its own share, but the commit must wait for that share. Beside other busy processes, 16 workers used 11.7 cores and did 914 at 30 million accounts.

## How we know that it changes nothing

`TestBlocksComeToWhatOneCommandAtATimeDoes` replays six seeded histories on 1 to 13 workers, with rewinds and open snapshots. It compares every receipt, reply, chain, digest and write of the feed.
It fails unless between 2% and a third of the commands had a turn. `TestMedleysComeToWhatTheyDidInAnEarlierRelease` compares those histories with what 27c786c7 made of them.

We planted twelve bugs, one at a time, and the first test caught each. They ignored conflicts of keys, conflicts of ids, either quota, a sequence's progress or a change of version;
looked up receipts at a stale time; shared one undo entry between batches; read the owners' shares too early; reused a shared undo log or a reply's memory; and let the feed inherit across runs.

# What bounds a call

**The problem.** A saturated command costs a replica about 11 µs, and 8 of those are in the state machine, where the hardware would allow 0.9. We wanted half.
[Small changes](a-trimmed-call.md) had been tried, so we built the larger designs that earlier entries had only weighed.

**We got 4 to 5%.** A codec generated for each layout, storing by the worker that drafted a call, and less spinning all gained nothing, or lost as much as they gained.

Unless said otherwise, two builds of `BenchmarkMachine` ran at once on one core of a busy machine, with one worker. Builds with the same rules and level had equal chains and digests. Differences under 2% mean nothing.

## Did release 1.5.0 cost more than 1.4.0?

[Three pairs of runs](release-1.5.0-against-1.4.0.md) had suggested a loss of a tenth at saturation. The replicas' processor time does not show it.

| µs, once each | 1.4.0 (c67cb472) | ef149bb4 at level 5 | At level 6 |
|---|--:|--:|--:|
| A steady call | 7.65 | 7.35 | 7.54 |
| A call in a rewrite | 12.85 | 12.49 | 12.49 |
| A command on one of three saturated voters | 29.2 | | 27.7 |
| Of that, counting for a probation | 0.08 | | 0.21 |

The two drills shared eight crowded cores, and both had the newer clients. So they say nothing of a change in the clients.

## Where the time goes

The times are the mean of five voters, each on its own virtual machine with seven cores, at 300,000 commands a second on 30 million accounts. They are from before this entry's changes, in µs for a command.
The instructions are from Valgrind's Cachegrind, on one worker, and are grouped only roughly. The last column is our earlier estimate.

| Stage | Measured | Instructions | Hardware |
|---|--:|--:|--:|
| The rules' own code | 1.04 | 5,200 | 0.14 |
| Entering them, and the transaction | 1.45 | 4,000 | 0.1 |
| Reset | 0.25 | 2,200 | 0.04 |
| Unpacking and packing | 0.69 | 6,300 | 0.11 |
| Arguments and reply | 0.22 | 1,200 | 0.1 |
| Parsing, and fetching records | 0.70 | 1,800 | 0.08 |
| Planning, deciding and accepting | 1.40 | 3,000 | 0.17, with hashing |
| Counting for a probation | 0.20 | | |
| Receipts | 0.73 | 1,300 | 0.08 |
| Storing, with undo | 0.93 | 1,800 | 0.08 |
| Feed, replies and trace | 0.46 | 700 | 0.03 |
| Workers spinning | 1.06 | | 0 |
| Backing new pages | 0.20 | | 0 |
| **The state machine** | **9.3** | **about 28,000** | **0.9** |
| Clients, peers, the log and Go's runtime | 3.8 | | 0.4 |

A call misses a simulated instruction cache of 32 KB about 1,500 times, so it runs through about 96 KB of code. A third of that is the rules'. Each check of bounds that wazero compiles jumps over 40 bytes of code for its trap.

## What we kept

| Each on top of the earlier ones | Without | With |
|---|--:|--:|
| **Stages.** A worker screens up to 16 drafts, then runs them, then seals them. So does a machine that shares nothing | 7.59, 9.44 | 7.49, 9.24 |
| The same while it warms up | 9.13, 10.08 | 8.66, 9.74 |
| **Less done again.** The sender and the method are remembered, and a record's pieces are found and copied fewer times | 7.27, 8.31 | 7.03, 7.98 |
| **One loop for a record's remaining fields,** in place of two. These are seconds of `BenchmarkUnpackAndPack` | 1.22, 1.38, 1.36 | 1.14, 1.32, 1.27 |
| **All of them,** steady | 8.32, 8.13, 7.66 | 7.96, 7.80, 7.44 |
| In a rewrite | 12.78, 12.63, 12.32 | 12.14, 12.24, 12.07 |
| With 30% of the calls on one large account | 8.44, 8.64, 8.60 | 7.79, 8.06, 8.46 |

Three more changes follow the voters' profile, and were not timed by themselves. Planning only glances at a command. The commit asks for the end of a chain that a record will grow into.
And a probation no longer copies itself for each call, or reads keys once its list of writes is full. That probation was a quarter of the accepting goroutine's own work.

## What lost

### A codec for each layout (4ea1a2245)

The prototype generates a second module, with a function to unpack and one to pack each record, in straight lines. wazero compiles it onto the guest's memory, so the boundary stays. Anything unusual goes to the loops in Go.

| | Loops in Go | Generated |
|---|--:|--:|
| Steady | 7.69, 9.33 | 8.26, 9.54 |
| In a rewrite | 16.51, 13.96 | 16.32, 13.48 |

We think that it runs a third fewer instructions, but each only once, and each number needs a check of bounds. The loops in Go stay in the cache, and take half the time for an instruction that the rest of the host does.
The [codec in machine code](designs-that-lost.md) probably won because it had no such checks.

Better loops in Go gained nothing either. Unpacking and packing took 6,125 instructions. One flat loop over several values (f743f67c5) took 6,034, and a function for each value 6,152. With unchecked pointers it took 5,344, which is under 3% of a call.

### Storing by the drafter (e2448ad62), and less spinning (20249cac2)

These ran on a separate quiet machine of 32 cores, side by side on shuffled sets of seven cores, with 2 million accounts. Each figure is the mean of twelve phases, from six runs, with the range beside it.
Two checkouts of the same code differed by 6%, so each variant ran equally in both. *Lane* is the time for which the machine's caller waits.

| At 300,000 a second, in batches of 1,200 | Processor, µs | Lane, µs |
|---|--:|--:|
| As it is | 7.2 (6.3 to 8.4) | 2.15 (1.92 to 2.25) |
| Workers spin neither for the plan nor after a turn | 7.2 (6.7 to 7.9) | 2.17 (1.99 to 2.29) |
| That, and each stores the calls that it drafted | 7.2 (6.5 to 8.4) | 2.21 (1.98 to 2.35) |
| No spinning at all | 6.6 (5.8 to 7.4) | 2.39 (2.20 to 2.54) |

| Saturated | Processor, µs | Thousands a second |
|---|--:|--:|
| As it is | 8.6 (7.7 to 9.4) | 804 (716 to 904) |
| Each worker stores the calls that it drafted | 8.4 (7.4 to 9.2) | 808 (728 to 932) |
| Workers do not spin for the plan after a sleep, but do after a turn | 8.5 (7.2 to 9.5) | 816 (704 to 973) |
| Workers spin neither for the plan nor after a turn | 8.2 (7.0 to 8.9) | 779 (687 to 914) |
| 16 workers and 500,000 accounts, as it is | 10.0 (9.3 to 10.5) | 1,491 (1,383 to 1,628) |
| The same, with that much less spinning | 9.1 (7.9 to 9.7) | 1,359 (1,189 to 1,584) |

Spinning buys as much of the lane's time as it costs of the processors'. On the virtual machines the lane filled first, so we left it.
The drafter has a record's cell and its copies in its cache, but must take a lock for each shard, and cannot ask for the shard's memory ahead.

### Smaller trials

| Trial | Without | With |
|---|--:|--:|
| Clearing the arena in place of copying it, [again](a-trimmed-call.md) | 7.75, 6.95 | 7.91, 7.07 |
| The same in pieces, which avoids `rep stos` | 7.75, 6.95 | 7.96, 7.25 |
| No hints in the commit of a block that was not shared | 7.99, 8.11 | 8.08, 8.02 |
| No marks at all in the rules' code, as a bound. Sandbox alone, three at once, µs | 8.4, 8.6 | 8.1, 8.7 |
| Inlining the rules' functions up to 1,000 instructions, likewise | 8.4, 8.6 | 8.7, 8.4 |

## Wrong guesses

- **That instructions measure time.** Unpacking and packing have over a fifth of them, and take under a tenth of the time.
- **That stages would save a tenth.** They reach only a fifth of the misses. The rest are in the rules and their imports, which must run together.
- **That Go's loops could be made twice as tight.** Its compiler reloads an outer loop's variables in every round of an inner one, and a function for each loop costs as much.

## What stands in the way

No stage is over a sixth of the state machine, so halving it means halving nearly all of them. The largest causes are these:

- **Code that runs once.** The rules, the crossings and the transaction overflow the first cache by themselves. Only a compiler without wazero's checks of bounds [has shrunk that](designs-that-lost.md), and it would be the security boundary.
- **Memory.** Hints and loads that wait for a record's three pages and an id's index take about 1 µs.
- **Waking.** At 300,000 a second the lane takes 2.15 µs a call, and 1.2 when the workers are already awake. That is about 1.1 ms of each batch. We suspect that Go wakes their threads one after another, but did not trace it. [We tried waking them all at once](waking-the-workers.md) afterwards.

The state machine alone passes a million calls a second on 16 cores. A voter does not, since its clients' messages take the cores first.

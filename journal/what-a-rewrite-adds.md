# What a rewrite adds to the waits

**The problem.** With one voter on 16 cores, `national.json` should have windows of 30 ms in a rewrite at 300,000 commands a second, and 100 ms in the surge to 600,000. Release 1.4.0 had 17 to 19 ms when calm, 40 to 58 in the rewrite, and 411 in the surge.
With seven voters on one machine, a rewrite added 3 to 4 ms at 60,000 a second, and 15 to 45 at twice that.

**We guessed that the sweep was the cause. With one voter it is not.** With seven, it is about half.

## Where the time went

A trial build of ef149bb4 changed one setting every three seconds, on a separate quiet machine of 32 cores. Each pair of figures is the write p99 of the last two of those seconds, in ms. The answers of these runs were not checked.

| One voter, 30 million accounts, 2,500 clients, 300,000 a second | p99 | Cores | Thousands of messages a second |
|---|---|--:|--:|
| Calm | 24/25, 52/38, 22/21, 32/22, 19/19 | 11.9 to 12.8 | 212 to 253 |
| A sweep of 430,000 records a second | 35/33, 30/52, 26/24 | 12.2 to 14.1 | 188 to 202 |
| The same, and no gap between a client's messages | 44/42, 35/33, 23/18 | 14.1 to 15.1 | 285 to 298 |
| No gap, and a sweep of 10,000 | 35/45 | 14.7 | 289 |
| No gap, and a sweep of 900,000 | 41/56 | 15.2 | 290 |
| No gap, 430,000, and workers that never linger | 17/17 | 14.2 | 299 |

| The same at 600,000 a second | p99 | Cores | The machine lane's busy share |
|---|---|--:|--:|
| Calm | 84/70 | 14.7 | 84% |
| A sweep of 10,000 | 149/133, 68/105, 66/41 | 14.5 to 15.4 | 77 to 91% |
| Of 430,000 | 105/127, 549/521, 61/65, 47/54, 45/52 | 14.1 to 15.5 | 76 to 94% |
| Of about a million | 98/91, 42/41 | 15.1 to 15.5 | 83 to 93% |

The first figures of each row are from a slower run than the last. At 430,000 records a second, steps took 3 to 4% of the machine lane, which converted next to none itself.
**The voter is short of cores, and messages take them.** In a profile of half that size, reading calls and writing answers took 42%, and all conversions 3%. The calm 17 ms was the gap that the replica asked of its clients.

| Seven voters, 10 million accounts | p99 at 60,000 a second | Cores | At 120,000 | Cores |
|---|---|--:|---|--:|
| Calm | 28/30, 29/28, 28/29 | 11.3 to 12.8 | 32/30, 31/30 | 16.1 to 16.5 |
| Calls convert, and the sweep does 10,000 | 30/29, 29/29, 29/29, 28/29 | 12.8 to 14.4 | 47/55, 44/44, 45/40, 50/50 | 18.3 to 18.8 |
| The sweep does 110,000 | 29/29 | 16.2 | 52/55, 56/45 | 19.0 to 19.1 |
| 300,000 | 30/31, 32/30, 30/31 | 17.9 to 18.4 | 62/57, 63/66, 104/67 | 21.1 to 21.7 |

Half again as many threads for Go's scheduler lost in both clusters, as it [had before](what-callers-leave.md#the-final-settings-measured).

## The limit

A conversion takes 1.5 to 2.3 µs, and four fifths of that is the sandbox and the codec. So 100 million in four minutes need one core, and a call on a cold key costs a fifth more than in calm.
At 300,000 a second, calls take about 3.5 cores, and their messages 7.5 if each travels alone, at about 25 µs. Those 12 cores would leave waits of one batch and one sync, which is about 5 ms over a floor of 2 to 4.

## What we changed

- **A step comes last in its batch.** In the middle, it cut the calls into two blocks, each too small to share out well.
- **As few workers convert as can keep up.** Each step used to wake one for every two partitions, and every worker that finished a job went converting. A sweep of 110,000 cost 2.5 to 4 µs a record in all.
- **They offer their cores every 48 records,** and not after a whole partition of about 0.6 ms.
- **The pace ignores the hosts' noise, and follows each voter.** See below.
- **The slowest paces count the calls' conversions.** On seven separate machines at 300,000 a second, calls converted more records than four minutes need, and the sweep added its own 125,000 to an overload. It now does only what keeps the migration to its schedule.

## The pace

On separate machines with noisy hosts, a sweep of 30 million took 140 to 165 s with half of the cores idle. On quiet ones it went at full pace while one voter's callers waited 50 to 90 ms.

The governor's memory of the calm gave stalls less weight than its rule for slowing down did. So noise alone looked like the sweep's doing. One function now serves both, and the calm settles where a sweep that adds nothing would speed up.
Each voter also has a calm of its own, since its callers are more than a hundredth of all.

| A model of the voters' reports: thousands of records a second, where 1,133 is usual | Before | After |
|---|--:|--:|
| Nobody feels the sweep: quiet hosts | 1,133 | 1,133 |
| Noisy hosts | 131 to 151 | 879 to 1,008 |
| Throttled hosts | 125 to 127 | 880 to 1,099 |
| One voter feels it, on quiet hosts | 1,133 | 378 |
| All feel it, on any hosts | 125 | 125 to 141 |

**The cost:** a voter whose host turns bad during a sweep now slows it to a third, to no purpose. We tried learning such a voter's calm afresh at that pace. On noisy hosts the sweep then crept back up to 590,000 to 790,000 although that voter did feel it, so we left that out.

## Collections

With 2,500 clients and one module, marking took 100 ms of processor time. A third was the stacks of 5,000 goroutines. The interpreter's code adds 16 ms for each module.
A third of the marking was done by goroutines that allocate, even with the heap far below its goal. Go asks at least 64 KiB of work from each, and every connection's reader allocates inside `crypto/tls`.
A collection comes every 9 s at 300,000 a second, and every 3 or 4 s in the surge. We changed nothing: rarer collections would leave the worst window as it is.

## The changes, measured

A second trial build switched each change off or on, as above. **The machine's host took one to three cores, and no gain in the p99 is proved.** The sweep was held at 430,000 records a second, with one voter at 300,000 commands.

| | p99, ms | Mean wait to be executed, and executing |
|---|---|---|
| Without the first three changes; both had a collection | 47/56, 47/69 | 8.5, 10.7 |
| With them | 50/46, 49/38, 40/35 | 7.6, 6.6, 6.0 |
| And an *usher*, which wakes a few writers of answers at a time | 38/43, 37/39 | 6.0, 5.4 |
| And no longer gap between batches under load | 35/41, 56/42 | 6.9, 7.2 |
| And both | 34/41, 46/38 | 5.9, 7.0 |

With seven voters the host's share changed too quickly to compare anything, so **the three changes were not told apart.** Compiling at idle priority took 1.5 s or more in place of 0.7, and a price change has one second.

The usher's aim was that workers should not wait in Go's queues behind a batch's thousands of writers. When calm it had 49/40 against 32/38 and 34/43. It is commit 1886edf3d, "Wake a few answer writers at a time", which the next removes.

One pair of whole drills followed on the same machine, which had become quiet. They had 20 million accounts, and every answer was right. The later build also has that day's changes to the clients' gap, the snapshots and the calls.

| Windows, ms | Calm, at 300,000 | In the rewrite | In the surge | Memory, GiB |
|---|--:|--:|--:|--:|
| ef149bb4 | 78 | 87, 31, 34 | 207, 408, 308 | 11.0 |
| With the changes | 37 | 62, 46, 37 | 336, 604, 388 | 10.6 |

**Both targets are missed, and the surge was worse.** That run was slower before any sweep too, with a median of 18 ms against 14. One pair cannot say whether that is the machine or a loss.

## What stands in the way

At 300,000 a second the voter uses 13 to 14 of its 16 cores, for about 200,000 messages a second. At 600,000 it uses 15, and its machine lane is busy for over 90% of the time, though the state machine alone does 1.5 million a second on 16 cores.
A faster or slower sweep changes neither. A message must get cheaper, or the lane's workers must have cores of their own.

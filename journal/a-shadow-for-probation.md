# A shadow for probation

This is level 5's design. [Level 6 replaces it](judging-a-probation-by-who-fails.md).

**The problem.** A call fails under the new rules, and under the old ones too. If it met an old flaw, counting it lets [one caller roll back a sound version](bugs/old-flaw-in-a-row-rolls-back-a-sound-version.md).
If it met a row that the new rules spoilt, excusing it [passes those rules](bugs/rules-that-spoil-records-pass-their-probation.md). The state and the call can be the same in both cases, so only the row's past can tell.

| Excuse it if | Why not, or why |
|---|---|
| The old rules fail it too | Tried first. It passes rules that spoil rows |
| They also fail it on blank rows | Tried second. It counts any old flaw that needs a value, and excuses any spoilt row if a blank one fails too |
| Only one caller fails | A sole gateway is one caller |
| The new rules never wrote the key | One good call defeats it |
| It fails on the row from before the upgrade | The caller can make its row afterwards |
| **It fails on the rows that the old rules would have written** | Chosen, since that is the question itself |

So each call that writes during a probation also runs under the proven rules, on a copy of the entries that have been written since the upgrade. The verdict depends on that copy, so it is in the digest and in snapshots.
It is a tree that is never changed in place, so rewinds and views need no code of their own.

A version that follows unproven rules inherits their shadow. At first it got none if the proven rules had changed meanwhile, and an independent test, by a model, rolled back two sound prices with that.

The same test passed rules that open accounts which they cannot charge, since the old rules panic without the account too. So no call is excused on a key with a row that the shadow lacks, if the old rules have its table.

It also found that a key in the shadow fell ever further behind a repeating timer. Now the shadow runs a key's timers whenever the state does so again.

**What it cost to follow at once.** Up to 10,000 calls ran twice, the second time on one core. On three workers of a busy machine, so many of Lanterna's top-ups took 87 to 100 ms with a probation, and 28 to 45 ms without one, over three runs each. The shadow held 3 MB.
A change of layout has no shadow, since the old rules cannot run.

**Making it cheaper.** That [slowed every call](bugs/probation-slows-calls-after-a-change-of-prices.md) after a change of prices.

| Way | Why not, or why |
|---|---|
| Begin at the first failure | It misses accounts that are all opened before any is charged |
| Judge by callers | It passes rules that spoil the rows of a sole gateway |
| Follow a sample, and blame only on evidence | Built first. It cut the cost of 10,000 Diameter requests from 88 ms to 19, but [gave wrong verdicts both ways](bugs/sampled-shadow-gives-wrong-verdicts.md) |
| **Keep the calls, and follow them once one fails under both versions** | Chosen. It costs 22 ms, and the verdicts are those of a whole shadow |

We first guessed that the last would need every entry that each call had read. It needs only each entry from before its first write, since the state still has the others.
At first the call that failed paid for all those before it: 93 ms after 10,000 such requests, and 635 ms after 9,000 calls of ten keys each.

**Catching up** without [holding up the calls](bugs/shadow-holds-up-every-call.md).

| Way | Why not, or why |
|---|---|
| Refuse the failing call until the shadow has caught up | It changes an answer, and the resends come at once |
| Leave out the failures that come meanwhile | A version could pass with more than it is allowed |
| A slice for each call | The calls of one batch add up to the same wait |
| **A slice for each stretch of logged time, with the failed call queued behind the writes** | Chosen. The verdicts are the same, and come later |

**When it cannot tell.** Any bounded shadow can be filled, and no proven code can say what a repaired pass should have written.

| Such a failure | Why not, or why |
|---|---|
| Counts, unless it comes on blank rows too | Tried first. [One caller rolls back a sound version](bugs/job-or-full-shadow-lets-one-caller-roll-back.md) |
| Is excused | Rules that spoil rows pass |
| Counts if two callers have it | A sole gateway is one caller |
| Is avoided, by keeping only the entries that differ | After a change of prices, every charged account differs |
| **Fails the probation, but does not by itself roll back** | Chosen. The cluster says what it knows, and the operator decides |

**What stays.** A call that fails only because a new price left another balance counts, since a spoilt row is no different. Bad input on a row that only the new rules would have made is [unclear](bugs/old-flaw-on-a-new-row-rolls-back-a-sound-version.md).
[A job runs in the shadow too](bugs/job-or-full-shadow-lets-one-caller-roll-back.md), so rows that it spoils are excused. The command that starts a job or a drop still has the shadow catch up in one go, since the pass will overwrite what the deferred calls read.

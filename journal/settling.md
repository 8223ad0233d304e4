# Settling an entry

Rulebook kept balances right, and could not run the business around them. An idle subscriber's bundle never renewed, notices had to ride in replies, and a look-up by IMSI took a union struct.
A wrong rewrite could be undone only by a restore. Tables, timers, jobs, events and kept rows answer those. This entry is about the state machine's part.

Most of our past bugs came of two features meeting, and this adds five. So they share one mechanism: a key owns an *entry*, and a conversion, a timer or a job is a *step* on one entry.
[One function](../internal/machine/settle.go) runs an entry's outstanding steps, for calls, wakes, the sweep, exports, rehearsals and dry runs. Its head has the safety argument.
The prototypes that came first, with lists that the host appends to, are in 88dd9b45.

## The order of steps

A step must give the same result whether it runs on time or a week late. So its code, its time and its place must follow from the entry and the log.

**Time alone is not enough.** A timer that fails is tried again by each later version. The retry should see its first due time, or a monthly fee would drift.
But then it sets its next timer in the past too, in the time of a version that is gone, perhaps with a layout that is gone.
So steps are ordered by an *instant*: a version, and then a time. A timer may carry "only after version N", which costs five bytes while it waits. That one field serves three cases:

| Case | What is stored |
|---|---|
| It failed under N | After N, and a flag for the alarm |
| Version N lacks it | After N |
| A retry under N set it in the past | After N - 1 |

The second could be worked out with no write. We store it so that the table's hints, which do not know the versions, stop offering the key.

**A repair** replaces the code of outstanding steps. We first planned a map from each version to the one whose code it now uses. That has a dead end:
a timer from before a migration needs code for the old layout, which no repair can bring, so a repair that was rolled back could leave a key stuck for ever.
Now the state holds only the number of the latest repair, and an outstanding timer's version is at least that. Such a timer runs after the conversion, on the layout that its code knows.

**A schedule** owns the timers from its set time on, but only if no call has run since. Calls may have, if it waited for votes beyond its hold. To note that in the first such call would
give every call a check, and would let a wake decide a version. But a hold that has ended can change only by an operator's or a voter's command, so the note is made before those.

## A repair that is rolled back

A conversion whose repair is rolled back has no code to trust, so its keys are refused until another repair. Timers and jobs first did the same.
But a probation judges only calls. So a sound repair of midnight's renewal, with a fault in some method, cut off every subscriber within a second, and nobody had asked for that.

| Option | For | Against |
|---|---|---|
| Refuse the keys | No doubtful code runs | An outage of every key, until a person acts |
| The timers wait, as if they had failed | No doubtful code runs, and calls are served | Nobody is renewed. A job cannot wait, so it would skip each key that is in use |
| The steps keep the repair's code | It is the rule of every other rollback, and no key can tell whether the background came first | A repair that is itself wrong goes on until the next repair, as any wrong version does |

We chose the last, which also removed a flag from the state and four special cases. Conversions keep the rule of level 3.

## Smaller choices

- **A timer or a list without its owner's row fails the call,** as `no_parent_row`. Dropping it would lose data silently. The check comes at the end, so the order of `Set` and `Put` does not matter.
- **The limit of an entry counts each timer as if it waited.** Otherwise a full entry would have no room to note a failure. For the same reason, those five bytes may overdraw the quota.
- **An entry with no room for its kept row is stuck.** Going on without the row would quietly break the promise of a way back. A repair without `--keep-old` is the way out.
- **The table's sweep still only converts.** If steps delete an entry, or stop before the pass, the table leaves it and the machine stores the result as it does a call's. Rewriting a partition ahead needed no new case.
- **A command's steps and events are one string of bytes,** which is hashed into the chain. So the feed copies it without decoding, and an attestation covers it.
- **A timer counts as at least 4,000 fuel against a call's 16 million, and each byte that it logs as 64.** Fuel alone would let one call log megabytes, in one line of the feed.
- **Most of the registry is derived from the versions,** by one function. Level 3 stores no registry, and a replica that restarts there must have the same one at the raise as a replica that did not.

## What it costs rules that use none of it

`BenchmarkMachine`, on one worker, in processor time. Other work moved single runs by a third, and there are no hardware counters here.
So both binaries ran at once on one core, where they meet the same noise, and that on four cores. The figures are the mean and the range of such pairs.

| Change | Against | A call | The sweep, at 40 records a call |
|---|---|---|---|
| All through the general way (ca2d484c) | its parent | +2.9% (+0.8 to +5.6) | +5.9% (+4.3 to +6.6) |
| A shortcut for conversions of host level 1, and for `Get` (3a2f65b5) | the same | +1.1% (0 to +2.7) | +0.3% (-1.0 to +2.6) |
| With the sandbox's entries, the hints and the probation's counts too | 59e87485 | +5.6% (+0.8 to +13.7) | -0.5% (-6.9 to +5.3) |
| A call's rows and scope in registers (6967bfea, 03e95235) | 59e87485 | +2.6% (+0.8 to +6.0) | -0.8% (-8.8 to +5.6) |

The shortcut handles only a conversion that succeeds. Any other runs again in the general way, so no decision is written twice.
The last gain came from a profile: two structs of five words were copied through memory in every call, and the loads stalled on the stores before them.

One binary against a copy of itself then gave +1.5%, so where a file lies in memory matters too. With a fresh copy for each core, and a million accounts, that control gave -0.5%. These are the final figures, against 59e87485:

| Lanterna | A call | A rewrite, at 4 records a call |
|---|---|---|
| v1, to v3 | +3.0% (+2.1 to +4.8) | -0.2% |
| v2, to v3 | +2.4% (+2.0 to +2.8) | -0.1% |
| v3, to v5 | +2.2% (+0.2 to +6.3) | -0.7% |
| v4, to v5 | +1.9% (+0.9 to +3.2) | +0.1% |
| v5 | +2.8% (+1.8 to +4.9) | |

The aim was at most 3%, so the margin is thin. What remains is spread over a dozen small functions. To win some back we tried guessing a method's position before looking it up (3c92f2e8).
The profile gave that map 0.9%, but the guess gained 0.3%, which is within the noise.

## Midnight

A wake is a call without a method, so it is drafted on any worker and gets no turn. `BenchmarkMidnight`, with 5 million accounts on four shared cores, and no replica around the machine:

| In the background, three runs | Keys a second |
|---|---|
| Wakes, with one turn in all | 670,000 to 940,000 |
| A job | 1.3 to 1.9 million |
| A migration that keeps the old rows | 2.0 to 2.5 million |
| Dropping those | 6.1 to 7.8 million |

Each timer there writes a row and a list, sets itself again and emits an event. The leader caps steps at 50,000 a second for the sake of the feed's readers, so we did not tune these further.

## Testing it

The gate plays random histories of calls, upgrades, schedules, rollbacks, failed probations, repairs, jobs, drops and failures. It settles never, always and at random, with rewinds and snapshots, and then on 2 to 7 workers.
Every answer, step and event must match a model that runs each timer as the clock reaches it. In 150 histories it found no fault in the machine, and one in the model.

Of eleven planted mistakes it caught ten. It could not reach the other, which needs two tables of one key to be converted and the second to fail. A script in `testdata/meetings` now catches that, and the gate has another in its place.

Two bugs lay outside it, and were found by reading:

- A call on copies gave two entries the same buffer. The gate now runs calls on copies too.
- Until now only the active module and the converter had instances, so a replay closed all other programs at each turn. It then halted at the second overdue timer of a replaced version.
  On a replica, the work ahead of the sweep could reopen such a program just before it was closed. Programs are now closed only through the machine (`TestAReplayKeepsTheModuleOfOverdueTimers`).

# A shadow for probation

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

**What it costs.** Up to 10,000 calls run twice, the second time on one core. On three workers of a busy machine, so many of Lanterna's top-ups took 87 to 100 ms with a probation, and 28 to 45 ms without one, over three runs each. The shadow held 3 MB.
A change of layout has no shadow, since the old rules cannot run.

**What stays.** If the shadow begins at a raise, or outgrows its bounds, or a job begins, it may lack a spoilt row, so the call must fail on blank rows as well. A call that fails only because a new price left another balance counts, since a spoilt row is no different.

# Judging a probation by who fails

**The problem.** Level 5 promised that one caller cannot roll back sound rules, and broke that in at least four ways:

- A new price met an old flaw, so that calls failed under both versions on the real row, and passed on [the shadow's](a-shadow-for-probation.md).
- A timer copied a value from a row that only the new rules made.
- A version that followed a rewrite had no shadow, so every failure counted.
- A write was too large only beside a new table's row.

Anyone could also become a method's inferred main caller. The shadow had forked replicas once, and could hold up calls for 0.6 s.
No better shadow can help: a new price and a spoilt row are both just another value. So level 6 asks whose calls end badly.
The five rules are at the head of `outcomes/probation.go`.

## The options

| Option | Why not, or why |
|---|---|
| Count all calls together, and subtract each caller in turn, as level 5 does for jumps | It keeps one caller from convicting, but not from acquitting. Its good calls dilute the total, its failures before the upgrade raise the baseline, and its declines use up the 64 second opinions |
| Judge each caller alone, and convict on two | Simple, but a crowd then needs 81 declines from each of two groups |
| **Add up each caller's excess over its own earlier share, never below zero, and leave out the largest** | Chosen. One function, `weigh`, serves the limit on failures, both jumps and the window |
| Require the whole margin for chance without any one caller | Tried. It missed rules that fail 1% of the accounts in 1 of 6 upgrades, with two callers that failed 32 and 17 of about 3,500 calls each. Half the margin catches all 6. Its price is that one caller can tip the others' 6 to 10 spare failures, or 41 to 80 declines, into a rollback |
| Fail the probation as soon as one caller passes a limit, and keep the version | Then a caller could shield rules that fail everybody, by getting there first. So the probation is marked inconclusive, and the count goes on |

## Failures that the earlier rules share

The first plan counted these towards a jump, by their sender alone. Thinking through a hostile caller showed two faults in that.
It can store a bad value through an old flaw, and let a trusted gateway trip on it. And `dev`, which is trusted, would roll back sound prices with bad input on an account that does not exist, which level 5 had stopped.

So a probation notes who wrote each key: eight bytes for a write, in a list that only grows, so that an undo need only cut it short. It holds no values, and runs nothing again.
A shared failure on keys that no call wrote cannot be the version's doing, unless a timer or a job spoilt them. One on written keys rests on its sender and their writers, and counts only if at most one of those is untrusted.
The first version ignored timers. But a caller can set one before the upgrade, which then spoils a row that a gateway has just written. So a key on which a step has run for a call or a wake counts as unwritten.

This leaves pasts that look alike in those notes, though [not to every program](#a-check-of-that-argument). Take a gateway that writes a row and then fails on it, under both versions. Either the new rules spoilt the row, or it held a bad value that the write kept or copied.
We roll back, since the gateway is trusted. Following values from key to key would be the shadow again.
Likewise, if one untrusted caller writes a row on which others fail, either it or the rules spoilt that row. We keep the version, and raise the alarm. Level 5's test that a full shadow tells these apart was dropped for that reason.

## A check of that argument

A model that did not write the section above checked whether it shows pasts that no program could tell apart. **Its verdict: it does so for only a part of what remains.**

| Case | Verdict |
|---|---|
| The new rules write another value than the old ones would, and both fail on it | Sound. A new price that meets an old flaw, and a spoilt row, can be the same module and the same log. They differ only in what the author meant. So only who wrote and who called can decide, both for a trusted caller and for an untrusted one |
| A bad value was stored before the upgrade, and a trusted write kept it | Not shown. The two pasts differ in the row as it was at the upgrade. A program that kept that row would see the proven rules fail on it, as the shadow did |
| A trusted call copies a bad value from a key that another caller wrote | Not shown. The log has that read and that write, so a program could follow them |
| A trusted caller's bad input fails on a row that it has just written | Not shown, since the old row mostly tells here too. But this is the design: a jump in a trusted caller's calls counts. `dev` is no exception, and an operator who cannot vouch for a gateway's input leaves it untrusted |
| One caller's 65,536 writes fill the notes, and rules that spoil a trusted caller's rows then stay | Not shown. It comes from the bound on memory |

So the second, third and fifth are open bugs in the README, with `TestAValueStoredBeforeAnUpgradeRollsNoSoundRulesBack` and `TestAFloodOfWritesShieldsNoRulesThatSpoilRows`. The first of those has no case of a copy.
After a rewrite, while no proven rules can run, the stored value needs no trusted write at all. The checker found no small fix:

| Option | Why not |
|---|---|
| Keep each row as it was before its first write, and run the failed call on that | Values in the state, with a bound, an undo and a digest: the shadow's parts again. It misses copies |
| Let shared failures raise only the alarm | It ends both bugs by rolling back no rules that spoil rows |
| Count each key once | A caller can spoil eleven keys, and rules that spoil one busy key would stay |
| Stop noting a caller's writes after its window | It could then spoil a row unnoted, and roll back sound rules |

### Why both are still open in release 1.5.0

A second model looked for a small change at level 6, and found none that is safe. Two demands meet here: no untrusted caller decides alone, and a jump in a trusted caller's failures counts.
When one caller's value makes the other's calls fail, the probation must know who wrote that value. The notes lack that before the upgrade, and once they are full. The stored value comes of convicting without that knowledge, and the flood of acquitting without it.

| Option | Why not |
|---|---|
| Note each key once for each party | The flood's test would pass, since it writes one key. A flood of 65,536 keys would still work |
| Give each party its own room, or keep a Bloom filter | A party that has filled its room may have written any key, so the verdict is today's |
| Note an untrusted write only if another party has written that key | A value that is stored just before a gateway's write would then roll back sound rules. That is the first bug again, now during the probation too |
| After a rewrite, count a shared failure only on keys that were written since | It ends the stored value's second case. But rules that fail everybody would stay if the unproven version before them did so too |
| Keep each key's untrusted writers in its entry | It ends the flood, and the stored value unless that was copied. But it changes the form of every record, and a row that a stranger has ever written could never convict |

The flood is the milder. It leaves the version with its alarm, and gives a caller little that it lacks anyway: in the same test, one write to the gateway's account has the same effect, and that is the case which no program can tell apart.
The flood only spares it knowing the key, or being allowed to write it.

## Floods

A caller that sends 10,000 good calls could end a probation before anyone else had called. Leaving out the busiest untrusted caller for good would keep a sole gateway's versions unproven for ever, and an unproven version holds up some upgrades.
So its calls count after an hour, or at once if it has been the only caller since the version before. A probation that is cut short records how many of its calls proved nothing.
Only each caller's first 10,000 calls are judged, which bounds the second opinions that a flood can cost.

"Fails nearly all calls" has the same trap, since one caller can send nearly all calls. It must hold for every caller, and those that have called only under the version before are waited for, [for a minute](bugs/probation-waits-for-the-wrong-callers.md).
So any other caller can spare such a version by one call that passes, or that all versions fail, and the sole untrusted gateway then has only its alarm.

## The raise

Level 5 does not know whose failures it has counted. Giving them to the trusted callers would let a stranger's 100 failures wait for a gateway's one. So a running probation begins again, and keeps only its baseline.

## How often it is right

`TestTheUsualLimitsOnTheWorkloads` upgrades after every 5,000 calls of Lanterna's workloads, with one trusted caller, two untrusted ones or a crowd, by turns. It counts only jumps.

| The new version | Layout | Rolled back, or failed | At level 5, in a longer run |
|---|---|--:|--:|
| Is sound | New | 0 of 996 | 0 of 1,906 |
| Is sound, and half of the accounts run empty at that moment | New | 0 of 498 | 0 of 1,906 |
| Is sound, and all of them do | New | 9 of 498 | 20 of 1,906 |
| Declines every charge | Either | 498 of 498 | 1,906 of 1,906 |
| Declines half of them | Same | 498 of 498 | 1,906 of 1,906 |
| Fails every call of 1% of the accounts | Either | 498 of 498 | 1,906 of 1,906 |
| Fails only their charges | Either | 335 of 498 | 1,488 of 1,906 |
| Fails one call in a thousand | Either | 0 of 498 | 0 of 1,906 |

    go test ./internal/proof/replay -v -run TestTheUsualLimitsOnTheWorkloads -probation.calls 100000

So a small fault is caught less often, 67% against 78%. The runs differ in length, and level 6 asks more of the callers that remain when one is left out.

`TestNoUntrustedCallerDecidesAProbation` is a seeded search. One caller sends bursts of bad input, newly failing calls, declines, spoilt rows, timers and good calls, before and after the upgrade, also behind a rewrite or an unproven version.
Each past is run again on four workers, amid rewinds and restores, and must end with the same digest.
At level 6 it passes 400 seeds. At level 5, 8 of the first 40 fail: four roll back sound rules, and four keep faulty ones.

## What it costs

A trusted caller's bad input on a row that it has just written now rolls back sound rules, where the shadow mostly excused it.
The stress test's script `upgrade-after-an-unclear-probation-waits-for-the-compiler` no longer sets up. It waits for the verdict `failed`, and an inconclusive probation now goes on counting.
Changed to wait for the alarm, it finds no stop. `TestNoCommandRunsAModuleThatWasNotNeededInTime` holds that case.
We could spare such calls if the proven rules also fail them on blank rows. But that would spare every spoilt row in rules that fail on a blank one, as [level 5 found](a-shadow-for-probation.md).

## Whom `init` trusts

At first `init` trusted `caller`, the credentials that it makes for every method. But those are the ones that people hand to scripts and trials, and no operator had chosen them.
One such script's bad input could then roll back sound rules in a cluster with default settings, which is the fault that this design is meant to end. So `init` trusts only the names that it is given, and says so when there are none.

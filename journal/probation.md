# Probation, rollback and schedules

**The problem.** Attestation catches replicas that disagree, but rules that trap on all seven are agreed on by all seven. At 60,000 commands a second,
a person who notices within a minute is 3.6 million commands late.

## Who decides

A watcher outside the machine, in the client or the leader, could count failures and order a rollback. It would die with its process, and each
round of consensus would let about a thousand more commands fail. So the machine counts, and switches at the very call that is one failure too many.
The count lives beside the index, not in the catalog, which is copied and hashed at every change. It is in the digest and in snapshots.
The terms travel in the activating command, so a later binary can change the default without forking a replay.

## What counts as too many

| Rule | Trouble |
|---|---|
| The share of calls so far | The first call fails, and that is 100% |
| The same, after at least 50 failures | Our first plan. It judges on half the evidence, so chance can undo a version that is under the limit. And it has three settings |
| Judge at the end of the window | Rules that always fail do so 10,000 times |
| **More than 1% of the whole window, as soon as that is certain** | One caller can still undo a version, by failing 101 times |

We chose the last, with a window of 10,000 calls. The least count then comes free: 101 failures, however quiet the cluster.
In a drill Lanterna's `bad` failed 40 of some 51,000 calls, which is 8 in a window, and stayed. Arguments that do not fit the type are refused, and never count.
There is no limit in time: rules that are activated at midnight should meet the morning's traffic on probation.

## Going back is going forward

A return is a new version with an old module, so versions still rise by one and each index has one. It has no probation of its own, and the
next rollback passes over the rules that were dropped. Otherwise two rollbacks would bring back the bad rules.

We had thought that an unchanged layout was all that a return needs. It is not: a method may become read-only, callers then retry it without an id,
and the old rules would write twice. So a return passes the same check on methods as an upgrade.

A return has no votes, since those would take a round of consensus. Instead each replica keeps the fallback compiled, and after a restart compiles it
again in the background. On three restarted replicas, the call that brought the rules back took 497 ms without that and 4 ms with it, and the next 6 ms (one run each).
A return in the first second after a restart can still make that one replica wait for the compiler.

**Two rollbacks in a row** stopped every answer while the second one's rules compiled, for over 2 s in [an audit](audit.md). At first we only documented it.
Keeping two fallbacks compiled would move the stall to the third, and cost memory for ever. Refusing the rollback would send the client looking for another replica.
So the replica that takes a rollback holds it until its own compiler is done. The others began at the same index, so it need not ask them.
On three replicas that shared four busy cores, with one caller at each, in four runs of each alternately:

| | The slowest call | The second rollback |
|---|--:|--:|
| Ordered at once | 819, 890, 600, 723 ms | 0.78, 0.93, 0.59, 0.68 s |
| **Held** | 48, 21, 26, 69 ms | 0.64, 1.00, 0.67, 0.65 s |

The price is that the rules being dropped answer calls for that much longer. A replica whose compiler is slower than the holder's still makes its own callers wait.

## A schedule takes no index

The plain way is for the leader to order an activation when its clock says so. Then some calls logged after midnight get yesterday's price, and many do
if the leader has just died. So the machine activates just before the first command logged at or after the time, and the leader only orders a ping,
in case the cluster is idle.

## With workers

Workers attempt up to 1,024 commands ahead, under the version that was active when the run was planned. A run now ends where a call changes the version,
or where a schedule falls due. `TestSteeringIsTheSameHoweverItIsRun` writes such a history one command at a time, and replays it with four workers,
stray branches and restores. We took out each of the four guards in turn, and at first two passed unnoticed: the history had no calls right after
a return, and no sweep step that a scheduled repair overtook. Both are tested now.

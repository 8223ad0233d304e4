# Opening level 6

**The problem.** A simpler probation changes results, so it needs a new level. Release 1.5.0 therefore serves at levels 5 and 6, and treats level 4 as
[1.4.0 treated level 3](opening-level-5.md): it replays such data, refuses callers, and has the leader raise the level.

Changing the constant was not enough. The raise to level 4 could stop no call, but the raise to 5 can stop two kinds, and an operator's raise was checked for both:

- A list of relays that was never set allowed every call, and then allows none.
- A disk must have room for records that stop compressing, and for an archive's log, or new records are refused.

The leader's own raise skipped those checks. An old cluster would have come up refusing its observers' calls, or its new records, with no way back.

## Holding up the raise

| Option | Result |
|---|---|
| Call the client port's checks from the leader | They survey every replica over gRPC, which the deterministic replica cannot do, nor the simulator test. Not built |
| Raise anyway, and set the relays to `*` | It ends the alarm about an observer's key that can call anything, and nobody has decided that. Not built |
| Hold every cluster whose list was never set | No backup of level 1 or 2 would serve without an operator, though few have observers. Not built |
| Judge by the reports that voters already exchange | Chosen. Each says whether the voter feeds observers, and describes its disk if that is tight |

Every voter comes to the same verdict from those reports, so each raises the alarm, and each lets through `relays` and `level --raise`.

The first version asked whether any voter fed an observer just then. On real programs an observer's first copy failed, it dropped out for some seconds, and the cluster raised itself. A voter now remembers that it has met one.

**The leader stops at level 4 first.** The plan was one raise, straight to 5. But below level 3 the entry `*` is stored as an empty list, which is what a list that was never set looks like, so `rulebook relays '*'` would never have ended the hold.
At level 4 every list can be set, and release 1.4.0 serves there, which is a way on from any hold.

**It then waits three seconds.** A cluster that starts has a leader before its observers have found a voter. The state has no list of observers, so one that starts later is missed, as it was by an operator's raise.
So is one with an empty disk, if the only voter restarts within the ten seconds for which it avoids a voter that gave it no copy.
Its calls get `not_relayed`, which names the cure. The manual says to start the observers first.

**A short disk can be overruled.** A held cluster serves nothing, whereas a raised one refuses only new records. So `rulebook level --raise 5` passes there. It does not pass a hold for the relays, whose cure takes one command.

## What went, and what stayed

Gone are the refusals that were worded for Go clients before 1.3.0, the refusal of repairs that level 4 would reorder, the rehearsal's digests of level 4, and the checks of the level at the client port.

Some code looked like more of the same, and is not:

| It stays | Why |
|---|---|
| `Disk.Lenient` | A voter of this release still reports its disk at level 4. Without the flag, a leader of 1.4.0 would refuse new records for its sake, and 1.4.0's own check before the raise would pass over it |
| The header `rulebook-plan-form`, and `names_untried` in a plan | Release 1.4.0 reads both, and takes a program without them for an older one |
| The leader's checks of the level before a ceiling, an excuse or a called-off removal | A voter of this release can lead an outdated cluster, beside a release that would halt at those |
| Finding a file of calls by its text | The state remembers such files for thirty days |
| The guards of `vouch` and `resolve` against old replicas | They refuse such replicas, and do not serve them |

One guard is new. A replica takes no part in a rehearsal while its state is outdated, since 1.4.0 would come to another digest there.

## Fixtures

The fixtures of level 5 were recorded 13 commits before release 1.4.0, and two of those commits changed how the shadow answers. They also hold only one short probation.
So the released binary has recorded two more clusters, with ten backups between them: a shadow with deferred calls, one that has excused a flaw, one that has blamed a version, unclear failures and their verdict,
a partial shadow after a job, an inherited one, and probations after a rewrite. Each log must replay to its seals from its start, and from each backup.

## Tests that changed

[Those that are gone](retired-tests.md) have their own list. The rolls now start from 1.4.0, with the same steps. The scripts that make stored data with an older release keep that,
and lose the steps that mixed releases or served level 4. `repair-keeps-old-rows.txtar` relied on a limit of level 4, and now reads from the status what each repair keeps.

# A joined session bills on another group's terms

**How it showed.** An independent tester of [the pools of cover](../pools-of-cover.md) had the gateway of release 1.1.0 grant 300 s to a rating group in Europe, and 300 s to a service with no Rating-Group in the zone `world`. Reported through the new gateway, the service's cost 550,000 and not 3,600,000. In one zone, a margin then held 300 s that were paid for.

**Cause.** An entry borrows from the oldest of a joined pool, although `former` names its grant.

**Fix.** Rule 8 of `tariff/cover.go`: an entry borrows first from the grants that are *near*, those of its group and of the group under which the other release's gateway files it.

**Test.** `TestAServiceThatMovesKeepsItsOwnTerms` and `TestAServiceThatMovesLeavesNoMargin` failed without the fix.

**Cost, and still open.** What is left no longer always lasts longest. An entry that two grants cover may use an older one that is not near, and draw on a newer one that is. If the newer one is reported on after the older has expired, cover is lacking (`TestAServiceInTwoJointGrantsLeavesTheLaterOneCovered`).
This fix caused that. Only a grant that is used or reported on after its validity of 150 s can meet it. The search of short histories allows 300 s, and meets it in 14 of 120,000 histories of the kinds that can (the first is seed 6751, beyond CI's 1,500). With grants that were used for only 150 s, all 120,000 passed.
The rules see the same requests as in the bug above, which needs no overlapping grants and no late report, so we kept the fix.

**Why no rule mends it.** An account has money for 200 s. The earlier gateway has 100 s granted under group 2, and 100 s later another 100 s under group 1. Service 1 then reports 100 s through the later gateway.
At 310 s, when the first grant has expired, another session asks for all that is free. These are the same commands in two histories:

| | The first grant | The second | Service 1 used | The right answer |
|---|---|---|---|---|
| The open bug | Services 2 and 1 | Services 1 and 3 | The first | Nothing, since service 3 may still report 100 s |
| Its twin | Rating group 2, which stays idle | Service 1 | The second | 100 s, since no grant has anything left |

Any rule gives both the same answer, so one is wrong. The gateway of release 1.1.0 drops what would tell them apart.

**What failed.** We built the other choice: as a joined session's grant expires, what is left of it repays that session's lenders, newest first.
The open bug's test then passed, and so did 60,000 short histories of an upgrade, of which four fail without it. If only grants with no part repaid, two still failed. Every other test of the tariff passed, but the twin got nothing, with all the money for 100 s free.
That lasts until the newer grant expires. The twin needs only a service that moves, and an older grant that expires with something left. The bug needs two grants that overlap, and a report after its validity. So we dropped it, and `TestAnIdleGroupsExpiredGrantIsFreeBesideAServiceThatHasMoved` guards the twin.

**Attack.** Another independent tester reran the finder's cases on real processes, and they passed. Within one rating group the whole pool is near, and there that tester showed the like of both: [another service's terms](a-single-service-takes-another-singles-terms.md), and [a needless margin](a-service-within-its-grant-leaves-a-margin.md).

**Since release 1.3.0** the gateway of release 1.1.0 is granted nothing, and its modules are not supported. What was open went with that, as did its tests. See [One quota for each name](../one-quota-for-each-name.md).

# A joined session bills on another group's terms

**How it showed.** An independent tester of [the pools of cover](pools-of-cover.md) had the gateway of release 1.1.0 grant 300 s to a rating group in Europe, and 300 s to a service with no Rating-Group in the zone `world`. Reported through the new gateway, the service's cost 550,000 and not 3,600,000. In one zone, a margin then held 300 s that were paid for.

**Cause.** An entry borrows from the oldest of a joined pool, although `former` names its grant.

**Fix.** Rule 8 of `tariff/cover.go`: an entry borrows first from the grants that are *near*, those of its group and of the group under which the other release's gateway files it.

**Test.** `TestAServiceThatMovesKeepsItsOwnTerms` and `TestAServiceThatMovesLeavesNoMargin` failed without the fix.

**Cost, and still open.** What is left no longer always lasts longest. An entry that two grants cover may use an older one that is not near, and draw on a newer one that is. If the newer one is reported on after the older has expired, cover is lacking (`TestAServiceInTwoJointGrantsLeavesTheLaterOneCovered`).
This fix caused that. Only a grant that is used or reported on after its validity of 150 s can meet it. The search of short histories allows 300 s, and meets it in 14 of 120,000 histories of the kinds that can (the first is seed 6751, beyond CI's 1,500). With grants that were used for only 150 s, all 120,000 passed.
The rules see the same requests as in the bug above, which needs no overlapping grants and no late report, so we kept the fix.
Nor would it do to let the older grant repay the newer as it expires. If the older was a rating group's that stayed idle, and the service used up the newer, the money is free and must be granted. The rules get the same commands up to that moment.

**Attack.** Another independent tester reran the finder's cases on real processes, and they passed. Within one rating group the whole pool is near, and there that tester showed the like of both: [another service's terms](bug-a-single-service-takes-another-singles-terms.md), and [a needless margin](bug-a-service-within-its-grant-leaves-a-margin.md).

# Until it was revoked, one caller's receipts left the others an eighth of the quota

**Found by** the developer of [the fix for revoked callers](revoked-callers-receipts-shut-out-the-rest.md), a model.

**How it showed.** One name kept 2,431 receipts for an hour, and another could then keep 270. With files of calls it was 32 and 4, for thirty days.

**Cause.** No receipt may be dropped early, and a lone caller may have the whole quota. So others can have only what lies beyond it, which was an eighth.

**Fix.** From level 5, whatever the largest holder has beyond half of a quota does not count against callers that hold less than half. A replica stays ready while they may have room.
Short-lived receipts may need 2 GiB for that at the usual quotas, so they borrow it from what the records' quota has left. That is enough until the records raise their own alarm.

**A wrong guess.** We first left short-lived receipts alone, expecting a newcomer to get its share as they expired. But a flood's receipts expire together, and it takes all that room back at once. A caller that needed 37% of the quota was still refused after seven minutes.

**Tests.** `TestOneCallerLeavesTheOthersHalfOfTheLongLivedReceipts` and `TestAFloodLeavesRoomForAnotherCallersReceipts` fail without the fix. `TestAReplicaStaysReadyBesideOneCallersFullReceipts` is the same on a replica.

**Cost.** Long-lived receipts may take 192 MiB more than before at the usual quota, within the ceiling. A small holder's call that finds a quota full searches its holders, and gains nothing if there are over 1,024.
If the quota of `receipts` is lowered by up to a third below what many callers hold, replicas stay ready while they refuse them, for six minutes at most.

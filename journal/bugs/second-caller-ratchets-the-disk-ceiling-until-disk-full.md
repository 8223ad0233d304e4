# A second caller pushed the disks' ceiling up, until every call got `disk_full`, and that did not end

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** On short disks one caller's receipts stopped at 56 MiB. A second took them to 140, snapshots failed, and the cluster stayed stopped after every receipt should have expired.

**Cause.** A caller with few receipts may overdraw the ceiling by an eighth, and the next ceiling began from what was then used. Once the disks were outgrown, the ceiling on receipts was dropped. And with every call refused, nothing moved the logged time.

**Fix.** The ceiling with its overdraft must fit the room that is left. It stays on a disk that the receipts' expiry could save. While the disks are full and there are receipts, the leader orders a ping every ten seconds.

**Test.** `TestOverdraftsOfReceiptsDoNotRatchetTheCeiling` and `TestReceiptsExpireOnFullDisks`.

**Cost.** On a short disk, a lone caller gets `receipts_full` up to a ninth sooner.

# A replica kept a revocation that an override had lost

**How it showed.** An independent tester of keys vouched for disks from before a revocation, and let the other voter rejoin. The status listed the name as revoked, while two voters ran its calls. `rulebook lost` did not say whom the lost command had revoked.

**Cause.** The file of revoked names was taken to be never wrong, and only grew.

**Fix.** Once a replica has served for two seconds, it drops the names that its state lacks, with a warning. `lost` shows the name.

**Test.** `lost-revocation.txtar`, which fails without the fix.

**Cost.** None.

**Attack.** Another independent tester lost a revocation beside a real voter and an observer that kept running, and found nothing.

# A rotation took back a later permission, if that grant also lacked an earlier one

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A caller's second credentials added the feed, and left out the status. `rotate` renewed only the first folder, and said nothing, so the caller lost the feed.

**Cause.** The guard stopped only for a later grant that covered all of the earlier one.

**Fix.** It stops whenever no folder covers the latest grant.

**Test.** A step of `permissions-hold.txtar`, which fails without the fix.

**Cost.** None.

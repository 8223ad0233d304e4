# A voter could take a caller's name

**Found by** a review of the documented limits, by a model.

**How it showed.** That caller could then not be revoked.

**Cause.** Nothing checked the name.

**Fix.** `voters add` and `move` refuse a name that the folder has issued.

**Test.** `permissions-hold.txtar`.

**Cost.** None.

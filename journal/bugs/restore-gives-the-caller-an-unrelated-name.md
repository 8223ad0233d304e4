# After a restore, a caller whose key had been replaced ran its calls again

**Found by** an independent test of restores, by a model.

**How it showed.** `caller` had been revoked in favour of `caller+2`. The restore silently issued `caller-2`, under which a repeated file of calls paid twice.

**Cause.** That choice of name is from before there were successors.

**Fix.** From level 5 it issues a successor, and it always says when a name is not its folder's. If an earlier restore gave `caller-2`, and that has receipts, it goes on from that name.
An independent test of this fix gave that name to another service. So if both names have receipts, it now issues neither, and says so.

**Test.** `restore-after-a-new-key.txtar` and `TestARestoredCallerKeepsItsKeys`.

**Cost.** None.

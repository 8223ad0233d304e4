# `salvage` said nothing of a survivor that had halted

**How it showed.** An independent tester of the operator's tools lost 200 answered writes by a `vouch` for old disks. An observer returned and halted with them, and then the majority was lost. `salvage` ended at index 5, and never named the observer, which held index 205.

**Cause.** `salvage` rightly does not choose a replica whose history the cluster has left. But it also left such replicas out of its list of other places to look.

**Fix.** It names each of them, and advises `--from`.

**Cost.** None.

**Test.** `TestSalvageNamesASurvivorThatHasHaltedWithAnotherHistory` fails without the fix.

**Attack.** Another independent tester reran the case and its control on real processes, and found nothing.

# Below level 3, a repair that was run twice defeated its probation

**How it showed.** A repair left some records stuck and exited with 1, so an independent tester ran it again. When the second copy failed its probation, the cluster "rolled back" to the first, and every call failed from then on.

**Cause.** Below level 3 a rollback [cannot pass over a repeat](repeated-upgrade-defeats-rollback.md), so replicas refuse one. That refusal left out every repair.

**Fix.** It now leaves out only a repair that follows a rollback, since at those levels nothing else brings the earlier conversion back. In the tester's case the probation now returns to the sound rules.

**Cost.** Below level 3, rules that were activated without `--repair` must be rolled back before they can be given as a repair.

**Test.** `repeated-repair-at-level-2.txtar` fails without the fix.

**Attack.** At level 2, an independent tester repeated a repair plainly, as a dry run and with `--at`. Each was refused. After a rollback one was taken, and its repeat was refused.

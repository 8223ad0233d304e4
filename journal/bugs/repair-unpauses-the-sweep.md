# A repair lifted the pause of the sweep

**How it showed.** An independent tester of the core paused a sweep at 999 of 150,000 records. Nine seconds after a scheduled repair, 91,686 were converted for good, though nobody had resumed it.

**Cause.** A repair makes the migration afresh, and left out the pause.

**Fix.** From level 3 it keeps the pause. `upgrade --repair` then says so, and does not wait. Below that level the old behaviour stays, since logs must replay: pause again after the repair.

**Test.** `repair-undone.txt`, which fails without the fix.

**Cost.** A result changes at level 3.

**Attack.** Another independent tester ran random repairs, rollbacks, pauses and kills on real processes, and found no fork, loss or double conversion in 13,496 answers. The command's new message for a paused sweep was false (`repair-rollback-misleads`).

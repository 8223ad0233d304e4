# The conversion of a repair that was rolled back went on rewriting records

**How it showed.** An independent tester of the core gave a repair a wrong conversion and calls that panic. Its probation brought back the previous rules, yet 99 of 100 accounts then got the wrong conversion, for good.

**Cause.** A rollback changed the active version, and not the version whose conversion the migration runs.

**Fix.** From level 3, if a repair is rolled back by hand or fails its probation while its migration runs, the previous rules return, and the migration is marked as needing a repair.
Nothing converts a record until an operator chooses a conversion with `upgrade --repair`. The mark is part of the replicated state, so snapshots and rewinds carry it. Below level 3 the old behaviour stays, since logs must replay.

**What failed.** Our first fix brought back the earlier conversion. A second tester showed the mirror image, as `probation-brings-back-a-wrong-conversion`: a correct repair failed its probation for another reason,
and the conversion that it had replaced spoilt every record that a call touched. The commands also misreported that rollback (`repair-rollback-misleads`). No rule can know which conversion is right, so we took that fix out, and left the choice to the operator.

Our second fix counted a repair as a change of layout, so one that failed its probation stayed active. An independent reviewer showed that this broke promise 57, as `failed-repair-stays`: a repair changes no layout, so the previous rules must return.
For a while we still refused a rollback by hand, which [broke promise 58](repair-cannot-be-rolled-back.md).

**Test.** `TestARepairThatFailsItsProbationIsRolledBack`, `TestWorkAheadEndsWithAFailedRepair`, `failed-repair.txt` and `repair-undone.txt`. `failed-repair.txtar` covers the alarm, the export and a restart.

**Cost.** Results change at level 3, and the status gains `repair_needed`. Availability: after a repair fails its probation, every call that reads an unconverted record is refused until an operator acts.
Early in a migration that is nearly every call, and a caller who can make the rules fail at will can bring it about, unless the repair has `--no-probation`. We prefer that to a wrong conversion, which is final.

Level 2 keeps the old behaviour, so `TestARepairConvertsNothingUnwanted` is expected to fail there.

**Attack.** The first fix was broken on real processes, and the second by a test of the state machine, as told above. Another independent tester ran the third on real processes, with kills, wipes, exports and a restore while a repair was needed. 6,976 answers showed no fork, no loss and no conversion meanwhile.

**Attack.** The rollback by hand was attacked later, and held: see [its entry](repair-cannot-be-rolled-back.md).

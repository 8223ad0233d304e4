# The documented recovery from a failed change of layout spoilt the remaining records

**How it showed.** An independent tester of the core let a new layout with a wrong conversion fail its probation, upgraded to corrected rules and resumed, as the documents said. All the records that the pause had saved then got the wrong conversion.

**Cause.** Only a repair replaces a migration's conversion, and the documents and messages named it only for stuck records.

**Fix.** From level 3, such an upgrade is refused as `repair_needed`, unless the sweep has been resumed. The documents and the alarm say to repair, and the plan warns whenever the sweep is paused. Below level 3 there is only that warning, since logs must replay.
We did not turn the upgrade into a repair unasked, since its conversion would not have been rehearsed.

Another tester got past the refusal by running the faulty upgrade twice (`repeated-upgrade-escapes-repair-needed`), so it now looks at every later version of that module.

**Test.** `failed-conversion.txt` and `failed-conversion-twice.txt`, which fail without the fix.

**Cost.** A result changes at level 3, and there is a new code. Below that level the bug remains, and `TestAnUpgradeKeepsNoFailedConversionAtLevel2` is expected to fail.

**Attack.** The second tester worked on real processes, and that script passes with the last fix. A schedule behind a failed layout, with a failed repair and restarts, went as it should. By reading, a repair with the failed module itself ends the refusal.

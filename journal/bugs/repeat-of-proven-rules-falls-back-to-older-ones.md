# After proven rules were activated again, one caller brought back the rules before them

**Found by** an independent test of the probation, by a model, on real replicas.

**How it showed.** Version 2 passed its probation, and the same upgrade was run again. After 101 bad calls of a method that version 1 lacks, the cluster returned to version 1 and its prices. A repair with the active rules did the same.

**Cause.** A rollback passes over every version with the active module, and a probation took its referee from there. So rules that had passed were judged afresh against older ones.

**Fix.** From level 5, rules that repeat a proven version have that one for their referee. A repeat of unproven rules is judged as before.

Replicas kept only the referees compiled, so a rollback after such a repeat then held up calls for 0.5 s, as another independent test found. They now keep the previous rules too.

**Tests.** Two cases of `TestAProbationBlamesTheVersionThatBroughtAFlaw`, and `TestTheRulesThatARollbackBringsStandByAfterARepeat`.

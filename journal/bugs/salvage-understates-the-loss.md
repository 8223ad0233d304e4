# `salvage` named too late an index for what may be lost

**How it showed.** An independent tester of the operator's tools cut off the leader's site, and then destroyed the others after they had answered indexes 8 to 17. `salvage` said that only commands after index 47 could be missing.

**Cause.** It counted from the end of the survivor's log, whose tail a later leader had replaced.

**Fix.** It counts from the last index that the survivor knew to be final, and gives that command's time.

**Test.** `TestSalvageSaysThatAnswersMayBeMissingFromItsLastFinalIndexOn`, which fails without the fix.

**Cost.** None.

**Attack.** The finder's script passes. Another independent tester salvaged real processes under load, and found that [the last writes reached no reader](salvaged-tail-reaches-no-reader.md).

# An upgrade that was run twice passed rules that declined every call

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The second run of the same upgrade passed its probation, with 10,500 of 10,500 charges declined.

**Cause.** A probation measured jumps against the version just before, which was the faulty module itself.

**Fix.** From level 5 a version whose probation is running or has failed hands on its own baseline, and not its calls.

**Test.** `TestAProbationBlamesTheVersionThatBroughtAFlaw`.

**Cost.** None.

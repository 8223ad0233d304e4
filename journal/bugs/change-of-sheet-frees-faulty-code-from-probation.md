# A change of sheet freed faulty code from its probation

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** New code that panicked abroad got a new price. That version failed its probation, and the same code returned for good.

**Cause.** An upgrade cut the running probation short, and a version that returned never had one.

**Fix.** From level 5, if a probation brings back a version whose own was cut short, and too few calls have run since to complete it, that one begins again. Each return goes further back, so nothing bounces.

**Test.** `TestAProbationBlamesTheVersionThatBroughtAFlaw`.

**Cost.** Replicas keep one more module compiled during such a probation.

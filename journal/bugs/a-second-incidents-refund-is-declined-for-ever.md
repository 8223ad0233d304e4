# A second incident's refund was declined for ever

**How it showed.** An independent test (a model) found it. A refund that leaned on version 3 was paid and pruned. A later replay of the rest of version 3 used the same name, so its refund looked paid.

**Cause.** Turns were counted only from the payments within the span. Such a replay also took off payments for calls before its span.

**Fix.** A replay that begins within a version tries each refund on the real state, and doubts one that is declined. A refund for a part of a version names its span.

**Test.** `TestARefundWhoseNameWasSettledBeforeTheSpanIsInDoubt` and `TestNoOrderOfReplaysPaymentsAndRestoresPaysTwice`.

# The raise to level 6 rolled back sound rules

**Who found it.** An independent test (a model).

**How it showed.** Two applications failed a steady 1% of their calls, through an old flaw. A raise from level 5 during a probation then rolled the version back, for failing "1.0%, against 1.0%".

**Cause.** Level 5 does not know who sent the earlier calls, so the raise books them all to the trusted party. Every other party then had no past of its own.
Its other measure was the share of all parties without the one that failed most, and that left out every failure. New names after one busy old one met the same.

**Fix.** From level 7, the trusted party's failures are never left out of that share, and a party with no earlier calls has the share of them all. Level 6 is released, so it keeps the fault.
Stored data that raises itself in a probation therefore goes on to level 7, and so does data with a scheduled upgrade, whose probation an independent test (a model) saw fail likewise.
It cannot wait for the probation to end, which needs calls.
The raise from 6 to 7 touches no count, so there is no reason to refuse it during a probation.

**Cost.** Such data cannot go back to release 1.5.0. An untrusted caller that fails much under one version widens what newcomers are allowed under the next.

**Tests.** `TestNoCallerIsMeasuredAgainstAnEmptyPast`, `folders-of-1.4.0.txtar`.

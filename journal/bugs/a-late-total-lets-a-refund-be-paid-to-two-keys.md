# A refund was paid to two keys if the total came only with the fix

**How it showed.** An independent test (a model) found it. Ada was overcharged by 2,700, and moved her balance to Cy between two replays. Both were paid. A hop through a voucher did the same.

**Cause.** Heirs were found by the first version's totals, and only within one total.

**Fix.** A key from which a gap leaves is in doubt, and doubt spreads by bytes. See [what a key is owed](../what-a-key-is-owed.md). Each write to a key that differs now counts its total, which slows a replay.

**Test.** `TestNoOrderOfReplaysPaymentsAndRestoresPaysTwice`.

# A replay forgot a customer who had closed the account

**How it showed.** An independent test (a model) found it. Bo was overcharged by 2,700, and was paid out his balance. He was neither refunded nor in doubt.

**Cause.** Both courses then lacked the entry, and a falling gap was noticed only if another key gained it.

**Fix.** He is in doubt, with the amount as `moved`. See [what a key is owed](../what-a-key-is-owed.md).

**Test.** `TestNoOrderOfReplaysPaymentsAndRestoresPaysTwice` and `TestAWrongFeeForClosingPutsTheKeyInDoubt`.

# A refund was never paid in a cluster that had imported an export

**How it showed.** A cluster refunded its version 2, and was later exported and imported. When the new cluster's version 2 was wrong too, `adjust` declined every refund as `already_adjusted`, and each replay wrote the same file again.
The old cluster's file, if it was paid only after the move, was taken off what the new version 2 owed.

**Cause.** An incident was named by its versions alone. An import keeps the rules' notes of payments, and numbers the versions afresh.

**Fix.** The name ends in the ledger's, which a restore keeps and an import does not. A replay runs another ledger's refunds like any other call.
Choosing the next name after a decline would not do: the replay cannot tell whether the note is of this incident, so it might pay twice.

**Test.** `TestAnotherLedgersRefundsNeitherBlockNorCount`.

# The mirror misbooked steps that an upgrade overtook

**Found by** an independent test (a model).

**How it showed.** An upgrade came during a midnight's renewals. Statements ended at 100 where the ledger had 70, and past totals had a total that did not exist yet. A gap's row likewise sorted after the overdue steps that followed it.

**Cause.** A late step was dated when it was due, but counted by the active version, and the recount took the entry as stored.

**Fix.** An entry is counted by the version under which its next step fell due, and is recounted after that step. A break's row is dated no later than the key's overdue steps. [The design](../mirror-in-the-order-of-time.md) has the options, and the cost.

**Test.** `overtaken.txtar`, `gap-and-back.txtar` and `TestEveryPastInstantEqualsAnExportOrWarns`.

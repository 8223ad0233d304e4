# The mirror kept a payment that an override had lost

**Found by** an independent test (a model).

**How it showed.** An override kept an old leader's batches that were never final, in the place of a payment that the mirror had. The mirror called that a gap, and the payment stayed in the statement.

**Cause.** It took the override's landmark for the place where the histories part. That lies after those batches.

**Fix.** The position notes where each Raft term ended. A replica's snapshot already says how much of each term its history has kept, and the archive's snapshots now keep that in their header, which needs no new level. Where the two do not settle it, the mirror asks for `--kept-through`. Setting aside from the last final index was rejected: it would list kept payments as lost. A salvage records no terms, so one that was made without the newer archive can still do this.

**Test.** `override-unfinal.txtar` and `TestHowMuchAnOverrideHasKept`.

# `bootstrap` failed on a healthy cluster once another operator had moved most of the voters

**How it showed.** It waited out its timeout for two voters that had been removed.

**Who found it.** An independent review of release 1.1.0.

**Cause.** It took the voters from the first operator's `cluster.json` alone.

**Fix.** It starts from the later of that file and the folder's own, and then follows the list in the replicas' statuses, which also leaves out learners.

**Test.** `bootstrap-after-moves.txtar`, which fails without the fix.

**Cost.** None.

**Attack.** An independent reviewer read how the command picks its list when the file or the replicas are behind, and found nothing. The tests were run again on busy cores, and no new case was run.

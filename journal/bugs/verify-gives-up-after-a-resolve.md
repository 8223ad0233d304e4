# After a `resolve`, `verify` stopped, and listed nothing that could be restored

**How it showed.** It printed only that the results differ, with the advice to use another binary. The archiver waited a whole period before it copied a new snapshot, and then cleared its alarm. The documents also admitted that such an archive could not restore indexes that it claimed.

**Who found it.** An independent review of release 1.1.0. That release's documents had admitted some of it.

**Cause.** A difference was no `Flaw`, so it ended the run.

**Fix.** It is a flaw of the kind `differs`. The stretch ends at the last segment's end that a seal confirmed, and the next begins at the next snapshot. The archiver copies one at once, unless its results differed within the last two periods too, and keeps its alarm as for a gap. Nothing can replay the indexes in between on this host, so they are not claimed.

**Test.** `verify-after-resolve.txtar` failed without the fix. Its `resolve` now accepts the loss, as it must with a voter missing. So did `TestAnArchiveClaimsOnlyWhatReplays`, which gives the log contradicting seals, and restores every index to compare with the claim. No test plays a `resolve` that contradicts released results on real processes.
The first reproduction now needs `--accept-loss` on its `resolve`, and passes with only that change.

**Cost.** `verify` fails until that segment is pruned, as it does for a gap.

**Attack.** An independent reviewer read how a stretch is ended, and reran the tests. Nothing was found. No real resolve that contradicts a released result was tried.

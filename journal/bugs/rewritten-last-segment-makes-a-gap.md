# Moving a damaged last segment away made a gap in the archive

**How it showed.** An independent tester of the operator's tools followed the archiver's advice for a damaged last segment, which a snapshot named. The archiver jumped to the replicas' latest snapshot, and ten answered commands were in no segment.

**Cause.** It went on from an empty tail, and so asked the replicas for the log from its very beginning.

**Fix.** It writes that segment again, from the end of the one before. If that was pruned, it begins at the snapshot.

**Test.** `TestALastSegmentThatASnapshotNamesIsWrittenAgain`, which fails without the fix.

**Cost.** None.

**Attack.** Another independent tester ran it on real processes. It held with one archiver, but [a second one broke the chain](second-archiver-breaks-the-chain-after-a-rewrite.md). On an idle cluster with `--keep 0`, the segment was written again only at the next command.

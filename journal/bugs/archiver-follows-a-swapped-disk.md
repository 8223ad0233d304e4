# A running archiver went on in whichever archive appeared at its path

**How it showed.** A test put another cluster's archive at the path of a running archiver. The archiver wrote its next segment there, and told the replica that its own archive held that index, with no alarm. So the replicas would have dropped log that the real archive lacked. On an empty mount point it left one stray segment before it noticed.

**Who found it.** An independent reviewer of [the fix for forgotten archives](power-cut-makes-a-gap-in-the-archive.md).

**Cause.** The archiver read the manifest only at its start. Later it asked only whether there was one, and only after a write had gone wrong.

**Fix.** That check now compares the manifest's cluster and id, and also comes before each segment is written. Listings, and so pruning, restores and `verify`, use the same check. A swap between the check and the write can still leave one stray object. Two archives that release 1.1.0 began for one cluster have no ids, and cannot be told apart.

**Test.** `TestARunningArchiverLeavesAnotherDiskAlone` swaps in an empty folder, another cluster's archive, and another of the same cluster. The first two were seen to fail without the fix.

**Cost.** One more small read from the store for each segment, which is unmeasured.

**Attack.** An independent reviewer read the fix, ran nothing, and found nothing.

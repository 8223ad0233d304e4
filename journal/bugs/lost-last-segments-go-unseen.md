# Nothing showed that an archive's last segments had been deleted

**How it showed.** It was admitted in the documents. With the last segments removed, `verify` found no flaw, and a restore ended early in silence.

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** A missing segment showed only as a missing number before a later one.

**Fix.** After each segment, the archiver creates the empty object `ends/INDEX`, and removes its previous one. A log that ends before the highest mark is a flaw, to `verify` and to a restore. The mark is an index, and not a segment's number, so an archiver can still write the lost end again, in fewer segments. A segment whose archiver died just before its mark is not covered until the next, and no mark can show that the whole archive is an old copy.

**Test.** `TestTheLossOfTheLastSegmentsIsReported` failed without the fix.

**Cost.** Two more requests to the store for each segment, so four a second. Their effect on the lag is unmeasured. Older binaries ignore the new folder, and write no marks.

**Attack.** An independent reviewer had real archivers of releases 1.1.0 and 1.2.0 take over each other's archives, which leaves marks that are old or absent, and both binaries verified both. The tests with S3 passed with the empty marks.

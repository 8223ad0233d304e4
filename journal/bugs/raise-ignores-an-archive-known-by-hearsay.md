# A raise passed over an archiver that the voters had only heard of

**How it showed.** An independent tester of [the fix for new disks](new-disk-keeps-no-log-for-an-archive.md) replaced every voter's disk while an archiver of release 1.1.0 was down. The raise to level 3 then succeeded.

**Cause.** It goes by the archives in each status, which left out hearsay.

**Fix.** A status lists those apart, as `heard_archives`, and the raise looks at both.

**Test.** `TestARaiseWaitsForAnArchiverThatIsOnlyHeardOf`, which fails without the fix.

**Cost.** One more field in the status. The metrics still count only the archives that have reported.

**Attack.** The finder ran the fix on real processes, with a learner present. The raise was refused, and passed once the archiver was of the new release. Another independent tester saw the same, and that it passes after `--retire`.

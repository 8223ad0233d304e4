# After four clocks had jumped ahead, `archive --keep` removed what it must keep

**How it showed.** It was found by reading. In a test, an archive of ten days with `--keep 72h` lost days six and seven to one jump of logged time by a year.
While logged time then stood still, no log was pruned at all.

**Who found it.** An independent reviewer of [the fix for snapshots after wrong clocks](snapshots-stop-after-wrong-clocks.md).

**Cause.** A snapshot's age went by logged time alone, which four wrong clocks move for good.

**Fix.** An age is now the lesser of that in logged time and that by the store's own dates of the files, so one of the two may be wrong.
Where logged time has stood still, over an hour ahead of the store's clock, the store's dates alone count, so pruning goes on.
We did not date a snapshot by the earlier of its two times: a store whose clock had been behind would then have removed too much.
That left a jump of the store's clock together with four voters'. So an archiver now saves a date beside each snapshot, in `dates/`: that of the newest snapshot when it started, plus what its monotonic clock has counted since.
The store's date stands in only where there is none, as for the snapshots of release 1.1.0.

**Test.** Three cases of `TestRetentionWithstandsAWrongClock` failed without the fix. The stores' common test now checks `Written` too.
`TestRetentionWithstandsAJumpOfEveryClock` and `TestAnArchiverDatesItsSnapshotsByItsOwnCount` fail without the saved dates.

**Cost.** One more request to the store for each snapshot that is kept, at each prune. Time during which no archiver runs is not counted, so the archive then keeps that much more. It gains a folder of small files, which release 1.1.0 ignores.

**Attack.** An independent tester played a store's clock under a real archiver, by dating its files, and found [a new bug](store-clock-jump-prunes-archive.md).

**Attack.** An independent tester read the saved dates' code, and ran real archivers of both releases alone, together and after a pause. It held, but no clock was made to jump. By reading, a restart drops the time counted since the last snapshot, so frequent restarts keep more.

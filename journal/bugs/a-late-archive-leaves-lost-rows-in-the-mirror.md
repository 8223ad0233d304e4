# A new archive that began late left lost rows in the mirror's history

**How it showed.** A cluster was restored to index 100, and served for a while before its archiver started at index 150. The mirror had reached 120 in the old history. Rows 101 to 120 stayed in `history` and `movements`, though the ledger had undone them.
The totals were right, because `mirror:restore` booked the difference, but care saw charges that no longer existed.

**Cause.** The mirror took the new archive's first snapshot for the place where the histories part. We had written that nothing in an archive says where that is.

**Fix.** A state already had a landmark for each override. A restore now adds one too, and a replay notes them as a replica does, so the archiver's own snapshots have them. They are in no digest, and their format is the same.
The mirror keeps the landmarks of its position. Two histories part where either leaves the last era that they share. The mirror's own list matters when one archive is restored twice, to different indexes.

**Restores by 1.4.0.** Those leave no landmark, and the mirror at first went by the first snapshot, so the lost rows stayed. It can see that the landmark of the archive's cluster is missing, so now it stops, and asks for the index as `--kept-through`.

**Two restores.** It cannot see that an earlier landmark is missing. Take two pasts, with the mirror at index 120 of cluster A. In one, A runs on to 150, and this release restores that state as C. In the other, 1.4.0 restores A's index 100 as B, which runs on to 150, and this release restores a backup of B as C.
A backup does not name its cluster, so C has just one landmark in both, at 150. The same holds if the mirror followed B, and C comes from A. The rows from 101 to 120 are right in the first past and lost in the second. Asking after every restore would cure it, at the price of a mirror that never gets past one by itself. So at first it stayed an open bug.

A model that did not write that argument checked it, and did not pass it. The mirror cannot tell those pasts apart, but asking is right in both, and it need not ask for ever. Release 1.4.0 cannot read level 6, and a state has the time of its raise to that level.
So no unrecorded restore lies between two states with the same raise, or of a ledger that began at level 6. The mirror keeps its position's level and raise, and asks after any other restore. It also asks after an override if its own position is below level 5, which had the same hole.
The price is one `--kept-through` for a restore from before the raise, which this release alone may have made.

**Tests.** `late-archive.txtar`, `override-late-archive.txtar`, `kept-through.txtar`, `TestWhereHistoriesPart` and `TestLandmarksAreTrustedOnlyWhereNoneCanBeMissing`.

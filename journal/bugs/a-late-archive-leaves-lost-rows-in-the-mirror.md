# A new archive that began late left lost rows in the mirror's history

**How it showed.** A cluster was restored to index 100, and served for a while before its archiver started at index 150. The mirror had reached 120 in the old history. Rows 101 to 120 stayed in `history` and `movements`, though the ledger had undone them.
The totals were right, because `mirror:restore` booked the difference, but care saw charges that no longer existed.

**Cause.** The mirror took the new archive's first snapshot for the place where the histories part. We had written that nothing in an archive says where that is.

**Fix.** A state already had a landmark for each override. A restore now adds one too, and a replay notes them as a replica does, so the archiver's own snapshots have them. They are in no digest, and their format is the same.
The mirror keeps the landmarks of its position. Two histories part where either leaves the last era that they share. The mirror's own list matters when one archive is restored twice, to different indexes.

**What is left.** A restore by release 1.4.0's binary leaves no landmark, so there the mirror can only go by the first snapshot.

**Tests.** `late-archive.txtar`, `override-late-archive.txtar` and `TestWhereHistoriesPart`.

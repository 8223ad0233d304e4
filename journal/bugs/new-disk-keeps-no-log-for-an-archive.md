# A new disk kept no log for an archive whose archiver was down

**How it showed.** The page on archives had come to admit it, against promise 36, and no test showed it. In the simulator, a wiped voter trimmed the batches that the archive needed next. Once the other voters' disks are replaced too, that is a gap.

**Who found it.** A comparison of the documents with the saved list of promises.

**Cause.** A replica learnt of an archive only from its archiver.

**Fix.** Twice a second, each voter tells the other voters and the learners of the archives that it knows. One that is new to the receiver is saved as hearsay, and follows the voters' latest word until the archiver itself reports there.
A learner's word is not taken. A replica that was told to retire a place takes no hearsay about it until it restarts, or the voters that are told later would teach it again.
The status does not list hearsay, though it has the alarm. We listed it at first, and `TestAnArchiverLearnsOfOtherVoters` failed: that test, like a removal, reads the list to learn which voters the archiver has found.

**Test.** `new-disk-keeps-log-for-the-archive.txt` fails without the fix. `TestARetiredArchiveIsNotLearntAgain`, `TestAVoterFollowsAnArchiveThatReportsToOthers`, `TestALearnersKeyCannotTellOfAnArchive` and `TestAVoterSavesAnArchiveThatItHasOnlyHeardOf` cover the rest.

**Cost.** A new kind of note, which release 1.1.0 ignores. A voter that missed a retirement, or returns on an old disk, spreads that archive's alarm until it is retired again.
A new disk's log still begins at the snapshot that it copied, so it cannot help an archive that ended before that.

**Attack.** An independent tester replaced three real voters' disks while the archiver was down, and logged 500 MB, with no gap. But [a raise passed over that archiver](raise-ignores-an-archive-known-by-hearsay.md). Another found that [a retired archive came back through a learner](retired-archive-returns-through-a-learner.md).

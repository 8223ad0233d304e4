# Any name that may read the archive can raise a false alarm, and hold the log

**How it showed.** It was found by reading. One report of an archive that does not exist raises an alarm, and makes the replica keep its log, up to 4 GiB.

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** `--read archive` covers both copying the state and reporting on an archive.

**Fix.** None yet. A replica cannot see the store, so a false report is the same bytes as that of a true archiver which has fallen behind, and that one must raise the alarm and hold the log.
A permission of its own for reports would spare backups and exports, but every archiver's present certificate would lack it, and its archive would lose its hold on the log at the upgrade.
The status shows who reported, and revoking that name ends both the alarm and the hold.

**Test.** `TestAReaderOfBackupsCannotInventAnArchive` is expected to fail.

**Cost.** None.

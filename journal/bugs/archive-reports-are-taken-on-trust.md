# Any name that may read the archive could raise a false alarm, and hold the log

**How it showed.** It was found by reading. One report of an archive that does not exist raises an alarm, and makes the replica keep its log, up to 4 GiB.

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** `--read archive` covered both copying the state and reporting on an archive.

**Fix.** Reports have a permission of their own, `--archiver`, so credentials for backups and exports can no longer make one. A replica cannot see the store, so a name that has it is still trusted.
The status shows who reported, and revoking that name ends both the alarm and the hold.

Every archiver's earlier certificate lacks the permission. Release 1.2.0 ignores a permission that it does not know, so the new credentials work before, during and after a roll.
An archiver that still has the old ones stops at the first upgraded replica, with the command that makes new ones. The replicas remember its archive, so they keep its log and raise the alarm.
Letting a name go on reporting on an archive that is remembered already would have spared that step, but would have kept the power for whoever had used it falsely.

**Test.** `TestAReaderOfBackupsCannotInventAnArchive`, and `TestAnArchiverWithAReadersCredentialsSaysWhatToDoAndLosesNothing`.

**Cost.** One step in the upgrade.

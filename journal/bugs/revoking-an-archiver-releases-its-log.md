# Revoking an archiver released its archive's log, with no alarm

**Found by** a model's reading of the code, and then shown on real processes.

**How it showed.** After `rulebook revoke`, no replica listed the archive. So a successor under a new name had only the usual 320 MiB of log to go on from, and could begin a second archive on an empty mount point.

**Cause.** A revocation made replicas forget the name's reports, so that [a false one](archive-reports-are-taken-on-trust.md) could be ended. But the usual reason to revoke an archiver is to replace its key.

**Fix.** Only a retirement ends an archive. That of a revoked name keeps its log, and is an alarm until another name reports on it. `--retire` takes any place just as a replica lists it.
An independent test of this fix found that the upgrade revived an archive which a revocation had ended under 1.3.0. So only one that this release has known before the revocation outlasts it.

**Test.** `revoked-archiver.txtar`.

**Cost.** A false report takes two commands to end. Replicas of release 1.3.0 still forget.

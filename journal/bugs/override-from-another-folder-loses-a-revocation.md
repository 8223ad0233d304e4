# An override from another operator's folder, or a restore, lost a revocation

**Found by** the developer of [the first fix](override-lets-a-revoked-caller-back-in.md), a model.

**How it showed.** One operator revoked a caller, and another vouched for older disks. The caller's calls ran again, even once the voter that knew better had rejoined. A restore to before a thief's revocation brought back the upgrade that it had scheduled.

**Cause.** Of all the traces of a revocation, only the note in the overriding operator's own folder was read.

**Fix.** `vouch` and `resolve` also read the operators' folders beside that one, and the lists that the voters have saved. They show the names before they ask. `rejoin` repeats those of a returning voter, and `status` lists them until then. A replica that has to forget one raises an alarm.
An observer's list is only shown, or its key could end any name. A name that is a voter's again gets a warning, and stops no recovery (`lost-first-removal.txtar`). A restored cluster admits no old key, so only a schedule could outlive the revocation, and `restore` cancels it.

No fix is possible while every trace is out of reach: what is left is then the same as if the name had never been revoked. `vouch-loses-an-unseen-revocation.py` shows that.
Only ending every old key would do, as a restore does, and an override exists to keep the callers working.

**Later.** The names were revoked only once the new history served, [which was too late](override-runs-a-revoked-operators-upgrade.md).

**Test.** `lost-revocation.txtar`, `revocation-lost-by-1.3.0.txtar` and `restore-before-a-revocation.txtar`.

**Cost.** A voter that lies during an override can have a name revoked, if the operator confirms it. A restore to an earlier point with a pending schedule reads the rest of the archive.

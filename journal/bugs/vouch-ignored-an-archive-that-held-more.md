# `vouch` ignored an archive that held more than the disks, and observers that it had not asked

**Who found it.** An independent test (a model) of the operator's tools.

**How it showed.** An archive held 1,050 commands that the disks lacked, and `vouch` went on with no `--force` and no word of it. An observer that was down, or had reached no voter, was neither asked nor named.

**Cause.** The command compared the disks only with the observers and learners that some status named.

**Fix.** It reads the end of every archive that a replica knows of, and of any `--archive`, and needs `--force` if one is beyond the disks. For one that it cannot read it goes by the archiver's last report.
`credentials` notes each observer's address in the authority's folder, so `vouch` and `salvage` ask it even if no voter has heard of it. Both name every known observer that did not answer.
An observer that is down needs no `--force`: like a voter that is down, it is the risk that `--accept-loss` accepts.

**Test.** `vouch-asks-the-archive.txtar`. The scripts that lose an archived command on purpose gained `--force`.

**Cost.** Such a vouch needs `--force` in operators' scripts too. An archive that does not answer delays the command by ten seconds.

# Revoking a mistyped name succeeds

**How it showed.** It was found by reading. The command warns if the name had no connection, but succeeds, and the name that was meant still works.

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** The authority issues names offline, so the cluster has no list of them.

**Fix.** `rulebook revoke` refuses a name of which there is no trace, unless it is given `--force`. A trace is a connection to any replica since that started, a place in the state, a folder in the cluster's, or a line in `authority/issued`, which `rulebook credentials` now writes.

Refusing in the replica was the first idea, and the expected failure asked for it. But a replica cannot know a name that was issued offline and never used, and revoking that must succeed. Every program that revokes through the API would have needed a new flag, and it is people who mistype. So the check is the command's.
Going by open connections alone would make an idle caller's revocation need a second command, so a replica's status keeps a count of 0 for each name that it has seen.

**Test.** `revoke-a-mistyped-name.txtar` replaces `TestRevokingANameThatWasNeverIssuedFails`, and fails without the fix.

**Cost.** Away from the cluster's folder, a name that has not connected since the replicas started needs `--dir` or `--force`. A typo that is another holder's name is still revoked.

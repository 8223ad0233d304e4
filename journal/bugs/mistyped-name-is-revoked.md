# Revoking a mistyped name succeeds

**How it showed.** It was found by reading. The command warns if the name had no connection, but succeeds, and the name that was meant still works.

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** The authority issues names offline, so the cluster has no list of them.

**Fix.** None yet. To the cluster, a mistyped name is the same as one whose key has leaked and was never used, and revoking that must succeed.
Telling them apart needs a record of the names that were issued, which no existing authority has kept. Refusing every name without a connection would make an idle caller's revocation need a second command.

**Test.** `TestRevokingANameThatWasNeverIssuedFails` is expected to fail.

**Cost.** None.

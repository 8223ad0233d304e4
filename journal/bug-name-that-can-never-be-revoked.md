# A caller whose name was later given to a voter could never be revoked

**How it showed.** `rulebook revoke` refused the name as a voter's, even after that voter had been removed.

**Cause.** Revocation goes by name alone, and the cluster does not know which names were issued.

**Fix.** A removed voter's name can be revoked, and the refusal says to move or remove the voter first. Revoking by role was rejected: commands carry only a name, so the state machine could not tell the two apart.

**Test.** `namesake.txtar`, which fails without the fix.

**Cost.** Such a revocation takes a change of voters first.

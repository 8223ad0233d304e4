# A caller whose name was later given to a voter could never be revoked

**How it showed.** `rulebook revoke` refused the name as a voter's, even after that voter had been removed.

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** Revocation goes by name alone, and the cluster does not know which names were issued.

**Fix.** A removed voter's name can be revoked, and the refusal says to move or remove the voter first. Revoking by role was rejected: commands carry only a name, so the state machine could not tell the two apart.

**Test.** `namesake.txtar`, which fails without the fix.

**Cost.** Such a revocation takes a change of voters first.

**Attack.** An independent reviewer read the fix, and found that revoking a name did nothing on the peer port for a voter's key that is on no list. [It now does](keys-that-no-list-ends.md).

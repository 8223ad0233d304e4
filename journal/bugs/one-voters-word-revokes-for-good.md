# One voter's word revoked a name for good at a replica that did not serve

**How it showed.** A reviewer saw it in [the fix for halted replicas](halted-replica-never-learns-of-revocations.md), which caused it. No release has it. In a test, one voter listed the operator as revoked, though the log did not. A voter that was cut off for a moment saved that, and listed it as its own when it served again.
A removed voter's key at its old address could do the same to a replica on an empty disk, and so could a revocation from a lost history.

**Cause.** What a replica heard went into the same set, and the same file, as what it had executed. Nothing leaves that set.

**Fix.** It holds each voter's latest list apart, in memory. It neither saves nor reports those names, and forgets them when it serves. Asking for a majority's word would not do, since a halted replica may reach only one voter.

**Test.** `TestOneVotersWordRevokesNobodyForGood`, which failed without the fix. It plants the name in a real voter, and plays neither a removed key nor an override.

**Cost.** A halted replica that restarts must hear the names again, and obeys a revoked operator if it then [reaches no voter](revoked-name-at-a-replica-that-reaches-nobody.md). `rulebook revoke` names it as one that has not confirmed.
A false word still turns a name away while the replica does not serve. A restart ends that, if the speaker has gone. No format changes.

**Attack.** An independent tester sent revoked names to real voters that were halted or empty. Those that reached the others refused them. But [a revocation from a lost history](rejoin-keeps-a-lost-revocation.md) still stayed for good, by way of `rejoin`, and [a word that was only heard](revoked-signer-stops-a-majority.md) stopped a majority. No attempt with a false word is recorded.

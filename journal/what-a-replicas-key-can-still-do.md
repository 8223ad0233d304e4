# What a replica's stolen key can still do

Rulebook withstands replicas that fail, and not replicas that lie. We went through what a stolen key of one can do, to close whatever a document promised otherwise, or a small change could. All of this is from reading, unless a test is named.

| With the key of | A thief can | Why that stays |
|---|---|---|
| An observer | Lie to the observers that it feeds, and make their calls fail | Seals and parcels would each need a signature, on the way of every batch. `docs/access.md` says so |
| Several observers | Make the leader hand over, by inventing 8,192 boots | One key cannot. Refusing further boots instead would shut out sound observers for the whole term, and a hand-over loses nothing |
| A revoked observer | Answer clients that still dial its address | It must also hold that address. Clients would have to ask the voters, which observers exist to spare. An honest observer stops serving once it is revoked, and its clients leave |
| A learner | Cause elections | A learner can need an election in order to follow. It is a voter's key within minutes, and `docs/voters.md` says to guard it as one |
| A learner | Lead a replica that was just vouched for | An override goes to the longest log, and a learner's may be the only one with the answered calls |
| A removed voter | Stop the cluster through a replica that has not heard of the removal | To that replica it is a voter, whose term it takes and passes on. A bound on each jump would not help, since many jumps reach any term. The others must take a higher era from that replica, since a `resolve` spreads that way. `docs/voters.md` says to rotate, which ends the key |

## Small fixes that were weighed, and not made

Each would pass its expected failure, and leave the bug.

- **Refusing a huge term from a removed voter.** We tried the attack without one, in the simulator. The key gave the voter that had missed the removal one empty batch, only three terms ahead. The leader then crashed, and that voter was elected for its newer log.
  It replaced final batches, and the checker reported a loss. Without the forged batch the same story passed. So the key can lose answers as well as stop the cluster, and only signed votes would prevent either.
- **Remembering each observer's boot in fewer bytes.** A window of bits would take 520 and not 32,768, so a hand-over would need over a hundred keys at once. But allowances refill, so one key would still get there in about two weeks.
  Forgetting a boot within a term could order its parcel twice.

Two things that we had listed were not so, or are closed. A client that is given an observer's address takes no list of voters from it, since it goes by the certificate's role (`TestAListOfVotersCountsOnlyWithAVotersCertificate`).
And a replica's key can [no longer claim room among the receipts](bugs/permissions-that-no-test-asked-about.md) at the client port.
Nor can a voter's key and an operator's [have `revoke` sign a change that has not happened](bugs/revoke-signs-a-thiefs-order.md).

# A key that is no present voter's could halt or lead a replica that did not serve

**How it showed.** In the simulator, after a power cut. One handshake with a forged history halted a voter, whether the key was a learner's or on no list. A key on no list is one whose admission an override has lost. Nothing could end it, since it cannot be removed, and the peer port ignored revocations of voters.

**Who found it.** An independent reviewer of the fixes for [removed keys](removed-voters-key-returns.md) and [lost admissions](lost-admission-hides-lost-commands.md).

**Cause.** A replica that does not serve must try members that it has not heard of, or one that slept would never find the cluster. It also took any such member's history.

**Fix.** A history from a handshake counts only from a voter on the replica's own list, or once enough have spoken to remove it. A majority would be too much: the voter whose admission was lost may know only one that serves. The word of a revoked name is dropped, so revoking ends a key that is on no list.

Four more cases had one cause: every member that a replica talked to had a voter's rights, on its own word. A stranger could lead, a learner could order an operator's command, two such keys could stop a voter, and a removed key could lead an empty disk.
Now the rights need evidence (`rights.go`, and rules 4 to 6 of `cluster.Book`). From level 3 on, the operator signs each promotion and removal, and the state keeps those orders.
A member may lead, or forward an operator's command, only by the replica's own list or log, a known voter's list, or its order. Orders replace the stand-ins.
An empty disk has nothing to go by, so it waits for a second disk that hears the leader. No quorum elects one without such a disk.
The packets that are withheld are as if lost, which the Spin model allows already, so the rules of trust are unchanged.

What stays open:

- Below level 3 the state has no room for orders, and the tools of 1.1.0 sign none. So a stranger's word is the same bytes as that of a newcomer which needs this replica's vote. An empty disk does not know the level, unless its cluster file says so.
- A removed key can lead an old disk. Making every restarted voter wait for a second disk would stop three voters after a power cut if one link were down. It would also stop two voters, if one had yet to release the third's removal.
- By reading, a learner's key can still call in any name, and force elections by answering with a high term. A removed key can still have a replica turn names away, [until it serves or restarts](one-voters-word-revokes-for-good.md).

**Test.** `TestOnlyAKnownVotersHistoryHaltsAReplica` and `TestARevokedKeyCannotNameItselfAMember` fail without the first fix. `TestAVoterThatStandInsRemoveFromAnotherHistoryHalts` holds what must not be lost.
`TestAStrangersKeyCannotLead`, `TestARemovedVotersKeyCannotLeadAnEmptyDisk`, `TestTwoKeysThatNeverVotedCannotRemoveAVoter` and `TestALearnersKeyHasNoOperatorsRights` were expected to fail, and pass. Three of them now raise the level to 3, and the last also forges the learner's packet.
`TestALearnersKeyCannotLead` and `TestOnlyAnOperatorsOrderEntitlesAKey` are new. `sleeper-elects-a-stranger.txt` and `TestSignedChangesOfVoters` hold what must not be lost.
The first open case went with [unsigned membership](../evidence-for-every-right.md), as did the stand-ins and their test. The second is a limit, whose safe side `TestAnOldDiskShunsARemovedVotersKeyOnceItIsTold` holds.

**Cost.** A voter whose admission was lost halts only once a voter that it knows serves. At level 3, the state and each handshake gain an order of under 1 KB for each member that was promoted or removed, and the tools of 1.1.0 cannot promote or remove.
A learner refuses an operator's commands. A voter on an empty disk that reaches only the leader waits, where it used to catch up.
Revoking the orders' operator, or replacing the authority, [stranded a voter that had slept](revoked-signer-stops-a-majority.md), until that was corrected. Speed is unmeasured.

**Attack.** An independent reviewer read the fix, and found no wrong halt. Only the latest history is kept, so a stranger that keeps shaking hands could delay a true halt. That was not run.

**Attack.** An independent tester attacked the signed orders on real processes. A learner's key could still [write to the log](learner-proposes-any-batch.md), [forge parcels](learner-forges-a-voters-parcels.md), and stop the voters by [a term](learners-last-term-crashes-voters-for-good.md) or [a level](learners-level-byte-halts-every-voter.md), and [a revocation stopped a majority](revoked-signer-stops-a-majority.md).
A reviewer of the tests found that two open bugs of level 2 had lost theirs (`level-2-keys-lost-their-tests`), and put them back.

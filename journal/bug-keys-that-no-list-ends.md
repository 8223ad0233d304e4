# A key that is no present voter's could halt or lead a replica that did not serve

**How it showed.** In the simulator, after a power cut. One handshake with a forged history halted a voter, whether the key was a learner's or on no list. A key on no list is one whose admission an override has lost. Nothing could end it, since it cannot be removed, and the peer port ignored revocations of voters.

**Cause.** A replica that does not serve must try members that it has not heard of, or one that slept would never find the cluster. It also took any such member's history.

**Fix.** A history from a handshake counts only from a voter on the replica's own list, or once enough have spoken to remove it. A majority would be too much: the voter whose admission was lost may know only one that serves. The word of a revoked name is dropped, so revoking ends a key that is on no list.

Four cases stay open. In each, the replica has nothing by which to tell the key from an honest member that it must obey:

- A key on no list, and not revoked, can name itself a member, and lead a replica that does not serve. So does a real newcomer, which may need that replica's vote.
- A removed voter's key can lead a replica on an empty or old disk, until a majority has told it. Waiting for that majority would strand one whose known voters have all gone. By reading, that key can also have it turn names away, [until it serves or restarts](bug-one-voters-word-revokes-for-good.md).
- Two keys of learners, or on no list, can stand in to stop a replica as removed. Its data stays, and its error says which files to delete.
- A learner's key can order an operator's command. A learner serves clients, and may have to lead.

Lists that an operator signs, and new credentials at each promotion, would narrow these. Neither was tried.

**Test.** `TestOnlyAKnownVotersHistoryHaltsAReplica` and `TestARevokedKeyCannotNameItselfAMember` fail without the fix. `TestAVoterThatStandInsRemoveFromAnotherHistoryHalts` holds what must not be lost.
Expected to fail, in the order above: `TestAStrangersKeyCannotLead`, `TestARemovedVotersKeyCannotLeadAnEmptyDisk`, `TestTwoKeysThatNeverVotedCannotRemoveAVoter` and `TestALearnersKeyHasNoOperatorsRights`.

**Cost.** A voter whose admission was lost halts only once a voter that it knows serves. No format changes.

**Attack.** An independent reviewer read the fix, and found no wrong halt. Only the latest history is kept, so a stranger that keeps shaking hands could delay a true halt. That was not run.

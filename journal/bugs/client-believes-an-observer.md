# A client that was given an observer by its address took that observer's list of voters

**How it showed.** By reading: such an observer's key could send the client away from the voters.

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** The client went by its configuration, which does not say what answers at a bare address.

**Fix.** It takes a list only over a connection whose certificate is a voter's.
A learner's certificate is a voter's, since it becomes one without a restart. So its key is still trusted as a voter's, in all but quorums. Telling them apart needs new credentials at each promotion, and was not tried.

**Test.** `TestAListOfVotersCountsOnlyWithAVotersCertificate`, which fails without the fix.

**Cost.** None.

**Attack.** An independent reviewer read the fix, and found no way round it. The learner's half now has `TestALearnersKeyHasNoOperatorsRights`, which passes since [the signed orders](keys-that-no-list-ends.md). Below level 3 that stays open (`TestALearnersKeyHasNoOperatorsRightsAtLevel2`).

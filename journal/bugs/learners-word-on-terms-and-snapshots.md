# A learner's key could give a voter its term or its snapshot

**How it showed.** In the simulator, a voter that gave up its override took the term that a learner's packets named, the last of the era, and never answered again.
And after a power cut, a voter with an empty disk copied the learner's snapshot, although two voters had one.

**Who found it.** The author of [the fix before](learner-proposes-any-batch.md), by reading.

**Cause.** `checkOutcast` took the term and the history from any member. A learner's snapshot was passed over only while a voter served.

**Fix.** `checkOutcast` looks only at voters. A learner's snapshot is also passed over while a voter offers one or is loading one, and while too few voters are up to serve.

**Test.** `TestALearnersKeyGivesNoTermToAVoterThatStartsOver` and `TestAVoterCopiesNoSnapshotFromALearnerAfterAPowerCut` failed without the fix.
That a learner gives up an era of its own now has a story, `learner-founds-in-vain.txt`, and the planted bug `learner-keeps-its-era`.

**Cost.** A replica may wait for a voter to load its snapshot, where it would have copied a learner's at once.

**Three more, closed later.** In each, a thief's message looks just like one that the cluster needs. [The decision](../evidence-for-every-right.md) has the options.

- A learner's snapshot was copied if no voter in reach had one. It now takes a `vouch` (`TestAVoterCopiesNoSnapshotOnALearnersWordAlone`, `TestALearnersSnapshotIsCopiedOnAnOperatorsWord`).
- A learner's word that its override was cut short was believed, so its key could begin a history in the operator's place. The voters now wait (`TestALearnersKeyCannotSayThatAnOverrideWasCutShort`, `override-cut-short-by-a-learner-waits.txt`).
- An order has no date, so [one that a revoked operator signed](revoked-signer-stops-a-majority.md) passed for an earlier one. Any word of the revocation now voids it (`TestARevokedOperatorsKeyCannotPromoteALearner`).

**Attack.** Another independent tester read the choice of a snapshot's source, and found nothing. Real processes met it only in random faults, with no stolen key.

# Removing a voter beside a hung disk stopped the cluster

**Who found it.** An independent test that checked histories under faults, by a model.

**How it showed.** Of three voters, one had a hung disk, and another was removed. Nothing committed again.

**Cause.** Both guards took `serving` for the ability to acknowledge. A voter also releases batches that only the others have saved.

**Fix.** Both go by [one definition](../who-counts.md), and want an attestation of a batch that follows the request.

**Test.** The story `removal-beside-a-hung-disk`, and `TestAChangeNeedsAVoterThatReachesAMajority`.

**Cost.** A change of voters waits for the reports of its new majority, about 50 ms.

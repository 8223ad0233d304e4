# An independent review of rights, revocation and changes of voters

It covered release 1.3.0's changes to whom a replica believes. [The design](../evidence-for-every-right.md) has the reasons for them.

## What was found

| Fault | Fix | The test that failed without it |
|---|---|---|
| The revoker signed whatever one voter's status listed. So a voter's key could get any promotion or removal signed, at the revocation of any name | The client fetches the orders, and checks each signature | `TestARevocationSignsNoOrderThatWasNeverGiven` |
| The search for a listed voter could use up the caller's deadline, and so leave a leaked key valid | The search is gone. The renewal gets half of the time, and cannot fail the revocation | None: found by reading |
| `revoke` said nothing when the renewal had failed | It repeats the alarm | `revoked-signer.txtar` |
| One unreadable folder in the cluster's hid all the others, so a true name was refused | The name's own folder is tried first | `revoke-a-mistyped-name.txtar` |

## What held

- **A signer that release 1.2.0 had revoked.** The roll goes through, with an alarm, and so does a power cut after it, since each voter has executed the promotions. `signer-revoked-by-1.2.0.txtar` is new, and shows that.
  Until the name is revoked again, a replica that missed those promotions, and reaches no voter that it knows, may wait where 1.2.0 would serve. That is the price of the fix, and the changelog has the step.
- **An honest learner's interrupted override.** Every voter then reports that it missed the override, which is the case that `rulebook vouch` accepts with all of them present.
- **A replica keeps a leader that it already follows.** Such a leader can have written any log by then, so dropping it would gain nothing.
- The audit's episodes `revoke`, `duel`, `spy` and `rotate`, with seed 1 at 300 commands a second: 43,330 commands, and no violation.

## The one failure of `revoked-signer.txtar`

It had failed once in about 35 runs, and the output was lost. Its cause is still unknown. The script as it then was passed 80 runs of 80, ten at a time on three cores of an overloaded machine. The present one passed 40 of 40.
The wait that replaced the failing one is stricter: the old one could be met by another replica's answer.

## Deleted and changed tests

| Test | Change | Verdict |
|---|---|---|
| `TestAVoterCopiesNoSnapshotOnALearnersWordAlone`, `TestALearnersKeyCannotSayThatAnOverrideWasCutShort` | No longer expected to fail | Right. Each fails when its guard is taken out |
| `TestALearnersKeyCannotLeadAnEmptyDiskOfTwoVoters`, `TestALearnersKeyCannotLeadANewDiskThatLosesTouch`, `TestARevokedOperatorsKeyCannotPromoteALearner` | Likewise | Right. Their assertions are the same |
| `TestALearnersKeyCannotSayThatAVoterHasEnded` | Waits 100 ms of simulated time for packets on their way | As strict. It still requires that a voter's word is heeded, and fails when the guard is taken out |
| `TestARemovedVotersKeyGivesAnEmptyDiskNoTermAndNoLevel` | Forges level 4 at level 3 | As strict |
| `TestAPromotionOutlastsItsOperator` | Shows the order as it was signed again | Weaker alone, as it must be: its old form is the fixed bug. `revoked-signer.txtar` holds its purpose |
| `TestAVoterThatStandInsRemoveFromAnotherHistoryHalts` | Became `TestAVoterThatAnOrderRemovesFromAnotherHistoryHalts` | The same assertion |
| `TestAChangeOfVotersReachesTheCallersFolder` | Became an ordinary script | Stricter |
| `TestRevokingANameThatWasNeverIssuedFails`, `revoke.txtar` | The command refuses the name, and the API does not | Right, since no replica knows which names were issued |
| `TestARemovedVotersKeyCannotLeadAnOldDisk`, `TestALostOrderDoesNotStopAVoterThatMissedTheOverride`, `TestARevokedNameGetsNothingFromAReplicaThatReachesNobody`, `TestAVoterCanBeMovedAnyNumberOfTimes`, `TestAPeerThatIsSlowToEndIsReported` | Became passing tests of limits | Each asserts what stays safe. None is fixed |
| The three tests `...AtLevel2` of strange keys, `removed-voter-outlives-its-witnesses-at-level-2.txt`, `TestTheWaitOfRelease1SeesANewerVoter` | Deleted | Right. They were expected failures of unsigned membership and of release 1.0.0, which are gone |

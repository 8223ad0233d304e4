# A power cut during an override stopped the cluster, even when every voter returned on its true disk

**How it showed.** In the simulator, a founder raised its term, and the power failed before it was elected. All seven returned, and waited for an operator. This was a documented limit.

**Cause.** Voters that held an era's term and none of its batches could not tell an override that was cut short from a history whose every disk had been replaced.

**Fix.** The founder's disk tells them apart: it voted for itself in that era, and has no batch of it. No copy from before the override says that. On the founder's word, any true quorum now finishes the override, in a new era.
The word travels in its pre-votes, since another voter may have the longest log. A founder now saves its vote before it lets anyone learn the term, so the word exists wherever the term does.
It needs no record of its own: only a voter with a batch of the era can call a later election in it, and that voter can lead.
A copy of the founder's disk that was taken during the election could still mislead them, if every disk with a batch of that history were old too. The history's name would change even then.

**Test.** `override-cut-short-recovers.txt` failed without the fix. `override-cut-short.txt` asserted the wait, and now asserts an election in its place. `old-disks-begin-no-history.txt` is unchanged, and still waits.
`override-cut-short-beside-a-longer-log.txt` and `override-cut-short-before-a-sync.txt` play the other two parts. The planted bugs are `anyone-finishes-an-override`, `only-the-founder-finishes` and `era-spreads-unsaved`.

**Cost.** An override takes one more sync. The field in a pre-vote is sent only from format level 3. Below it, the cluster still waits if another voter's log is longer than the founder's.
It also still waits if the founder's disk is lost, since the rest then look just as they would if a whole history had been rolled back. That is open, and `override-cut-short-loses-its-founder.txt` is expected to fail.
We ran 600 seeds of `TestWideVouch` with the field sent and without its last vouch, and two ended in this wait. In one the founder was a learner, whose word nobody asks for. In the other its disk failed, and kept the term without the vote, which only the simulator's disk can do.

**Attack.** An independent reviewer gave the two other remainders their stories, `override-cut-short-at-level-2.txt` and `override-cut-short-by-a-learner.txt`, which are expected to fail. `override-cut-short-is-run-again.txt` keeps the second `vouch`, which the older story had tested. The claim that only a founder votes for itself without a batch was false, since a hand-over skips the pre-vote. `TestAHandOverMakesNoCandidateOfAVoterThatMissedTheOverride` failed until such a voter ignored it.

A second reviewer read the refusal of such a hand-over, which only withholds a message, and found nothing.

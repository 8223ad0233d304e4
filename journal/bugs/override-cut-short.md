# A power cut during an override stopped the cluster, even when every voter returned on its true disk

**How it showed.** In the simulator, a founder raised its term, and the power failed before it was elected. All seven returned, and waited for an operator. This was a documented limit.

**Who found it.** An independent review of release 1.1.0. That release's documents had admitted some of it.

**Cause.** Voters that held an era's term and none of its batches could not tell an override that was cut short from a history whose every disk had been replaced.

**Fix.** The founder's disk tells them apart: it voted for itself in that era, and has no batch of it. No copy from before the override says that. On the founder's word, any true quorum now finishes the override, in a new era.
The word travels in its pre-votes, since another voter may have the longest log. A founder now saves its vote before it lets anyone learn the term, so the word exists wherever the term does.
It needs no record of its own: only a voter with a batch of the era can call a later election in it, and that voter can lead.
A copy of the founder's disk that was taken during the election could still mislead them, if every disk with a batch of that history were old too. The history's name would change even then.

**Test.** `override-cut-short-recovers.txt` failed without the fix. `override-cut-short.txt` asserted the wait, and now asserts an election in its place. `old-disks-begin-no-history.txt` is unchanged, and still waits.
`override-cut-short-beside-a-longer-log.txt` and `override-cut-short-before-a-sync.txt` play the other two parts. The planted bugs are `anyone-finishes-an-override`, `only-the-founder-finishes` and `era-spreads-unsaved`.

**Cost.** An override takes one more sync. The field in a pre-vote is sent only from format level 3. Below it, the cluster still waits if another voter's log is longer than the founder's.
It also still waits if the founder's disk is lost, since the rest then look just as they would if a whole history had been rolled back. That is a limit, and `override-cut-short-is-run-again.txt` shows the wait and its end.
We ran 600 seeds of `TestWideVouch` with the field sent and without its last vouch, and two ended in this wait. In one the founder was a learner, whose word nobody asks for. In the other its disk failed, and kept the term without the vote, which only the simulator's disk can do.

**Attack.** An independent reviewer gave the two other remainders their stories, `override-cut-short-at-level-2.txt` and `override-cut-short-by-a-learner.txt`, which were expected to fail until the fix below. `override-cut-short-is-run-again.txt` keeps the second `vouch`, which the older story had tested. The claim that only a founder votes for itself without a batch was false, since a hand-over skips the pre-vote. `TestAHandOverMakesNoCandidateOfAVoterThatMissedTheOverride` failed until such a voter ignored it.

A second reviewer read the refusal of such a hand-over, which only withholds a message, and found nothing.

**The learner, and level 2.** The founder's word no longer travels in its answers to pre-votes, which nobody asks of a learner, and whose field needed level 3.
At each campaign it repeats its request for votes in the lost term, without the context that the real one had. No ordinary candidate sends that, and the voters take it for the word.
Release 1.1.0 reads it as a late copy, and may grant a vote that nobody counts, so no format changes. We read that, and did not run it.
Both stories failed before, and pass with only their comments changed. The word also outlasts the founder now, for as long as a voter that heard it keeps running.

**The lost founder has no fix** that keeps a history from ending without an operator. `lost-history-looks-cut-short.txt` reaches the same seven disks after three answered payments:
three voters have the term and a vote for the founder, three have nothing of the era, and the founder's is empty. There the voters must wait, and no rule can tell the two stories apart.
We tried letting a voter speak for an empty founder that it had elected. The first story then passed, and in the second the voters began a history by themselves, and lost the payments.
That second story takes four bad disks, so no promise about answers covers it. We kept the wait all the same, since one `vouch` ends it, and a loss cannot be undone.

**Attack.** An independent tester dealt real processes a second fault just as the era was drawn, also beside release 1.1.0, and checked 15,417 answers with no violation. One cluster waited for a second `vouch`, which its logs put down to a voter of 1.1.0.

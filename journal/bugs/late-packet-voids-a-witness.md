# A late packet from a dead boot makes a good witness count for nothing

It cost service, and no answer.

**How it showed.** The simulator found it, with seed 4025218 of `TestOutages` at 6b34a58. Of five voters, r2 and the leader r4 were lost for good, and r1 and r3 restarted with their disks and witnesses. The three never elected a leader.

**Cause.** Boots are named by nonces, which have no order, so `receive` takes any other boot for a new one. A delayed packet from a boot of r3 that had ended 1.8 s before, and was never proven, reached the leader.
The leader appended a roll at index 18 that named that boot, and so doubted r3 (rule 11 in `trust.go`). It died 15 ms later. r1 and r5 held the roll, and r3's witness knew only index 16 to be committed.
So r3 counted as unproven, and two proven voters of five are no quorum. The cluster waits until the missing voters return, or an operator vouches.

The window closes once the voter learns that the roll is committed. It is narrower still outside the simulator: the transport delivers frames only from a peer's newest connection, so the dead boot's connection would have to be taken up after its successor's. We have not seen that happen.

**Fix.** The leader cannot tell this packet from that of a boot which has just run elsewhere, and rule 11 must doubt that one. So it asks. Its heartbeats to a boot that is not proven carry a number, which changes whenever it hears another boot of that voter, and the Raft library echoes it.
A roll neither names nor doubts such a boot until it has echoed the present number in the leader's term, or has helped to elect that leader. A boot that had ended before its packet arrived never does. An era's first roll still doubts without asking, since it must doubt the boots that were vouched for.

The Spin model needed no new step. It already lets a roll name any subset of the running boots, and doubts just those, so a leader that waits does nothing that was not searched. It never named a dead boot, which is why it could not show this bug. Its text now says so.

**Cost.** A rebooted voter is proven up to one heartbeat and a round trip later, about 30 ms. A heartbeat to such a voter and its answer use a field that was empty. Release 1.1.0 echoes it too, and has the bug while it leads.

**Test.** `late-packet-voids-a-witness.txt` failed before, passes unchanged, and catches the planted bug `no-challenge`. `TestARollNamesNoBootThatItDoesNotDoubt` checks that a stale echo counts for nothing, and that no boot is named undoubted.

**Attack.** An independent tester read the change against the rules and the model, and found no way for an old disk to count: no boot is named undoubted that was not before, and `safety.pml` does let a roll name any subset.
Three and five real voters went through 73 rounds of reboots, power cuts, pauses, old and empty disks, and returns to an old witness, in 56 of them with each start drawn from this release and 1.1.0. No answer was undone, and none came from a majority that needed such a disk.
In the simulator, 1,820 new seeds from 5100000 had one failure, 5100380 of `TestChangesOfVoters`. By its log, that is a member that was removed at level 2 and runs on. The late packet itself was not staged on real processes.

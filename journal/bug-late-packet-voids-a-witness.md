# A late packet from a dead boot makes a good witness count for nothing

**Open.** It costs service, and no answer.

**How it showed.** The simulator found it, with seed 4025218 of `TestOutages` at 6b34a58. Of five voters, r2 and the leader r4 were lost for good, and r1 and r3 restarted with their disks and witnesses. The three never elected a leader.

**Cause.** Boots are named by nonces, which have no order, so `receive` takes any other boot for a new one. A delayed packet from a boot of r3 that had ended 1.8 s before, and was never proven, reached the leader.
The leader appended a roll at index 18 that named that boot, and so doubted r3 (rule 11 in `trust.go`). It died 15 ms later. r1 and r5 held the roll, and r3's witness knew only index 16 to be committed.
So r3 counted as unproven, and two proven voters of five are no quorum. The cluster waits until the missing voters return, or an operator vouches.

The window closes once the voter learns that the roll is committed. It is narrower still outside the simulator: the transport delivers frames only from a peer's newest connection, so the dead boot's connection would have to be taken up after its successor's. We have not seen that happen.

**Why it stays.** We tried no fix. The leader cannot tell this packet from that of a boot which has just run elsewhere, and rule 11 must doubt that one.
It could doubt only boots that have answered a fresh challenge. That changes the rules of trust, so the Spin model must show it safe first.

**Test.** `late-packet-voids-a-witness.txt` is expected to fail. The same story passes if the packet is never delivered. The seed still fails.

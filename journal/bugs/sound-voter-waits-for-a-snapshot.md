# After two voters of three had miscomputed, the sound one waited for a snapshot

**How it showed.** An independent tester damaged one record in the memory of two real voters, each in its own way. Those two replayed and served. Once, the third then waited for their next snapshot, which could be 300 s away. Meanwhile there was no voter to spare.

**Cause.** A voter gives in when a majority contradicts it, and does not ask whether those agree with each other. If it gives in before its disk has saved the batch, it never attests. So the others went on contradicting it, it gave in again after its replay, and took its own host to be at fault.

**Fix.** After a replay, a voter gives in at the same place only once another has released that batch, or a seal contradicts it. Until then it attests its own results, so the others replay too.

**Test.** `sound-voter-between-two-wrong-ones.txt` fails without the fix.
On real processes, with the sound voter's syncs slowed to 3 s, it was left waiting in two runs of two before the fix, and in none of three after it.

**Cost.** A host that really goes wrong twice gives in one report later. It answers nobody meanwhile. If both of the others go wrong in their replays too, no majority agrees, and the cluster waits for `resolve`.

**Not done.** A serving voter could write a snapshot for one that waits. That would hide the cause, and `no-rescue-while-others-serve.txt` forbids it.

**Attack.** An independent tester gave real voters rules that go wrong at every replay, while a sound voter's syncs took 2 s: one of three, two of five, and two of three, of which one was then mended.
Nothing was answered while no majority agreed, and in each case all the voters then served the right balance. Each case ran once. Cut links were not tried.

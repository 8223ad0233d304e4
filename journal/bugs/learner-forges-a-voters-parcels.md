# A learner's key could make a voter answer its clients with other calls' receipts

**How it showed.** A learner sent parcels under a voter's boot. The leader dropped the voter's own parcels as repeats, and the voter answered with the receipts of the forged calls. In one run, 14 top-ups that were answered `ok` never ran.

**Who found it.** An independent tester of keys and access, with real processes.

**Cause.** The leader took each parcel's boot on the sender's word, and every packet tells a learner the voters' boots. Parcels under boot 1 also kept the leader from settling a change of voters.

**Fix.** The leader remembers a voter's or learner's parcels by the member that sent them, as well as by their boot. It logs a learner's under a hash of both, as it does an observer's, so no other member can take them for its own. A learner that invents boots meets the same bound as observers.
Refusing the boots that the leader knows to be voters' was rejected: a learner may hear of a new boot first.

**Test.** `TestALearnersKeyCannotSendParcelsAsAVoter` fails without the fix.

**Cost.** One hash for each of a learner's parcels. Below level 3 nothing changes, since a learner's key is a voter's there.

**Attack.** Another independent tester sent real voters about 15 s of random packets, reports and parcels with a learner's key, and none crashed. Through faults and changes of voters, 15,774 top-ups at learners were right. The bug's own case was not run again.

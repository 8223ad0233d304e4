# One observer's key made another answer `ok` for a call that never ran, or crashed it

**How it showed.** This was found twice, as `observers-key-fakes-other-observers` and `forged-parcel-answers-anothers-clients`. The key sent one ping under the boot and next parcel number of another observer, which it read in the log.
That observer gave the ping's receipt to a caller's top-up, or panicked if it had sent more commands than the forger.

**Who found it.** An independent review of release 1.1.0.

**Cause.** A parcel is known by its boot and number alone, and its owner took whatever the log had under them.

**Fix.** An observer compares the logged commands, without their stamps, byte for byte with those that it sent. If they differ, it fails its own as unknown, and logs a warning. Voters' boots were guarded already.

The leader still dropped the true parcel as a copy, so the key could make other observers' calls fail. From level 3 the boot is a secret: the leader tells copies by it, but logs its hash, and an observer knows its parcels under either.
Telling copies by the boot itself means that none runs twice as the level is raised. `TestAnObserverCannotFailAnothersCalls` failed before that. It costs the leader a hash and a copy for each observer's parcel, which we have not measured.

**What we keep.** Observers that have passed on another's parcels know its boot, and all know one that was logged below level 3. The leader cannot tell their parcels from the true ones by the stamps, since a parcel may be sent again through another parent.
That needs parcels that are signed, which we have not built. `TestACallWhosePlaceAnotherObserverTookIsReportedAsUnknown` shows that the caller is told the truth, and that a restart ends it.

**Invented boots.** One key could send 8,192 boots in each term, and so make the leader hand over again and again. A new boot now counts against [an allowance](../../internal/replica/order/allowance.go) for each step of the way by which it came.
`TestOneKeysInventedBootsUnseatNoLeaderAndShutOutNoObserver` fails without that. We weighed three simpler bounds:

| Bound | What defeats it |
|---|---|
| For the earliest stamp, which names the sender | The key invents children, each with a stamp of its own |
| For every name among the stamps | The key uses up another observer's allowance, by writing that name |
| For each way, once in a term | A term can last for months, and an honest observer that keeps restarting would be shut out for the rest of it |

So the allowances refill, in three hours. One key that is fed by the voters can still cause a hand-over as often.
They were first 2,048, 1,024, 256 and 64 by depth, from the shape of a settled tree. That was a wrong guess: when a voter is lost, its branches hang far down for some seconds, just as every boot is new to the next leader.
With three voters and 1,000 observers, up to 255 came by one way of the fourth depth. 43 first calls waited over a second, and one over three. With 4,096, 3,072, 2,048 and 1,024 none waited a second.
A key that sends through several observers has the allowance of each way. It can then cause hand-overs as before, or delay the first calls of new boots below those observers. Revoke it.

**Test.** `TestAnObserverCannotAnswerAnothersClients` and `TestAnObserverCannotCrashAnother` in the simulator, and `TestAnObserverCannotPassForAnother` on real processes. All fail without the fix.

**Cost.** An observer copies its own commands once more. We have not measured that. No format changes.

**Attack.** An independent reviewer got a stale answer past the comparison. A read has no id, so its bytes can be guessed. The key ordered one in advance, under the next parcel number of an observer that lagged, and that observer gave the old receipt to a later read.
An observer now puts a random stamp on the first command of each parcel, and compares that too. `TestAnObserverCannotGiveAnothersClientsAStaleRead` fails without it. It costs 11 bytes a parcel, and no new format: on real processes, such calls ran through an observer and a voter of release 1.1.0.

The new draws changed what the seeds of `TestRecklessVouchesNeverReuseAName` play, and seed 2 then failed. A voter had joined a new history, then heard late attestations for a batch which that lacked, saved it in a snapshot, and parted, as it should.
The oracle had checked that snapshot against the new history. It now checks it against the batch's own, and requires the replica to part.

A second reviewer read the random stamp, and found nothing. That reviewer also saw seed 2 fail under the old check, and read in its log that the voter parts 6 ms after it joins. What it releases meanwhile is answered under the old history's name, so the old check was wrong. The planted bugs of histories are still caught.

**Attack.** An independent tester made 11,949 calls through real observers, across a roll, the raise and three killed leaders, and all were exact. The secret boot was not attacked with an observer's key, but [a learner's had the same power over voters](learner-forges-a-voters-parcels.md).

# One observer's key made another answer `ok` for a call that never ran, or crashed it

**How it showed.** This was found twice, as `observers-key-fakes-other-observers` and `forged-parcel-answers-anothers-clients`. The key sent one ping under the boot and next parcel number of another observer, which it read in the log.
That observer gave the ping's receipt to a caller's top-up, or panicked if it had sent more commands than the forger.

**Cause.** A parcel is known by its boot and number alone, and its owner took whatever the log had under them.

**Fix.** An observer compares the logged commands, without their stamps, byte for byte with those that it sent. If they differ, it fails its own as unknown, and logs a warning. Voters' boots were guarded already.

**What is still open.** The leader drops the true parcel as a copy, so the key can make other observers' calls fail until it is revoked. The leader cannot tell the two apart by their stamps, since a parcel may be sent again through another parent.
That needs parcels that are signed, which we have not built. `TestAnObserverCannotFailAnothersCalls` is expected to fail.

**Test.** `TestAnObserverCannotAnswerAnothersClients` and `TestAnObserverCannotCrashAnother` in the simulator, and `TestAnObserverCannotPassForAnother` on real processes. All fail without the fix.

**Cost.** An observer copies its own commands once more. We have not measured that. No format changes.

**Attack.** An independent reviewer got a stale answer past the comparison. A read has no id, so its bytes can be guessed. The key ordered one in advance, under the next parcel number of an observer that lagged, and that observer gave the old receipt to a later read.
An observer now puts a random stamp on the first command of each parcel, and compares that too. `TestAnObserverCannotGiveAnothersClientsAStaleRead` fails without it. It costs 11 bytes a parcel, and no new format: on real processes, such calls ran through an observer and a voter of release 1.1.0.

The new draws changed what the seeds of `TestRecklessVouchesNeverReuseAName` play, and seed 2 then failed. A voter had joined a new history, then heard late attestations for a batch which that lacked, saved it in a snapshot, and parted, as it should.
The oracle had checked that snapshot against the new history. It now checks it against the batch's own, and requires the replica to part.

A second reviewer read the random stamp, and found nothing. That reviewer also saw seed 2 fail under the old check, and read in its log that the voter parts 6 ms after it joins. What it releases meanwhile is answered under the old history's name, so the old check was wrong. The planted bugs of histories are still caught.

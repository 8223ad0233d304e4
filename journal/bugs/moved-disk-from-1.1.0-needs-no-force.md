# A disk that had moved since it last ran 1.1.0 was vouched for without force

**How it showed.** An independent tester of [the note of a disk's machine](vouched-voter-left-a-witness.md) moved a disk during a roll, vouched, paid, and went back to the first machine. Its witness there undid the payment.

**Cause.** A missing note was read as "has not moved", where it means "unknown".

**Fix.** A new disk gets an empty note. A log without one, like a voter that still runs an earlier release, needs `--force` until it has caught up under this one.
A note that is older than a return to 1.1.0 is still believed.

**Test.** The end of `vouch-for-a-moved-disk.txtar`, and `override-in-a-roll.txtar`, which fail without the fix.

**Cost.** A `vouch` during a roll needs `--force`.

**Attack.** Another independent tester read the fix, ran nothing, and found nothing.

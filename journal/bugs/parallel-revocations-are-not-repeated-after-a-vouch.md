# Revocations that ran at the same time overwrote each other's notes

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A later `vouch` repeated only some of them.

**Cause.** Each process read the list, added its name and wrote it back, with no lock.

**Fix.** They lock the folder.

**Test.** `TestRevocationsThatAreNotedAtOnceAreAllKept`.

**Cost.** None.

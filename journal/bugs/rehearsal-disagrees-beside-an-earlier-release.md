# In mid-roll, a sound repair was blocked as `disagreement`

**Found by** an independent test of the roll, by a model, once.

**How it showed.** Two voters gave one digest, and the third another. Some keys were far behind with their timers.

**Cause.** By reading: this release follows such keys, and 1.3.0 skips them. Both reach the digest.

**Fix.** Only replicas of one release must agree. A difference between releases is a warning.

**Test.** `TestOnlyReplicasOfOneReleaseMustAgree`.

**Cost.** A true difference between two releases no longer blocks. Attestations still keep it from any answer.

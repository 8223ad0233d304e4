# A statement showed an event under its SIM's last holder

**Found by** an independent test of the fixes, by a model.

**How it showed.** Ada paid for an undated event by IMSI, and Bob's statement listed it.

**Cause.** The new check of the last holder read that account before the payer's. The statement takes the second of a call's keys for the payer.

**Fix.** The payer is loaded first.

**Test.** `reports-of-sims-and-terms.txtar`.

**Cost.** None.

# A missed renewal shortened a bundle that was bought later

**Found by** an independent test of Lanterna, by a model.

**How it showed.** After a rollback and a return, the bundle ended five days before the time that its purchase was answered with.

**Cause.** A purchase set the bundle's end from its own time, and a missed renewal runs with an earlier one.

**Fix.** A purchase never makes the end earlier.

**Test.** `TestAMissedRenewalShortensNoBundle`.

**Cost.** None.

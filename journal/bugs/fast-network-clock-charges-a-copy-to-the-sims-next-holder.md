# A fast network clock had a copy charged to the SIM's next holder

**Found by** an independent test of Lanterna, by a model.

**How it showed.** An event was dated two hours ahead. Its IMSI went to another account after one, and that account paid for its copy.

**Cause.** A retired SIM was freed by the cluster's time, before the dates of its requests had passed. The model's author also noticed two SIMs that were never taken for old: one that had not been registered, and one that gave way to the original again.

**Fix.** It is freed an hour after the account's latest date. Both others are now retired like any.

**Test.** `TestAnIMSIStaysRetiredUntilAFastClocksDatesHavePassed` and `TestEverySIMThatIsSwappedOutIsRetired`.

**Cost.** An IMSI is free later by as much as the clock is fast.

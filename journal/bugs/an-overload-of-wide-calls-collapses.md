# An overload of wide calls collapsed

**Found by** an independent test (a model). At three times the capacity, calls that each replace 400 KB were answered at 30 to 50% of it, and another caller waited 5 to 11 s.

**Cause.** A parcel held 768 such calls, of which 167 fit a batch's allowance. The rest were executed, refused and sent again. Whenever the overload lapsed, the governor also took 4,000 calls on trust.

**Fix.** Every replica [estimates what calls replace](../a-price-for-bytes.md), counting the refused ones. Bundles, parcels and batches close by that estimate, and it bounds the trust.

**Tests.** `TestOneWideCallHardlyCountsAndARunOfThemSoonDoes`, `TestAParcelClosesAtSoManyCommands` and the governor's `2-bytes.txt`.

**Cost.** None was seen. The first batches of a sudden run can still meet the allowance.

# A full quota refused reads in a migration

**How it showed.** An independent tester of the operator's tools let a rewrite overdraw the quota of records. Reads of 70% of the accounts then got `state_full`. [An earlier fix](rewrite-outgrows-the-quota-unseen.md) caused it, and no release has it.

**Cause.** A call was refused if its conversions did not fit, although it needs none to be stored.

**Fix.** The conversions of records that it does not write are dropped first. It is refused only if the rest still do not fit.

**Test.** `TestAMigrationWaitsForRoom`, which fails without the fix.

**Cost.** A change of results at level 3. Each such read converts its record again.

**Attack.** The finder ran 670,000 commands at the edge of the overdraft on real processes, with no fork. Another independent tester's random runs with tight quotas showed no fork, and no read or delete refused for room. By reading only, a read whose conversion was dropped can show another value after a repair.

# The statement left out renewals, jobs and charges by IMSI

**Found by** an independent test of the feed and the export, by a model.

**How it showed.** Under v6, `statement.sql` ended at 9,000,000 for a balance of 975,500, and `total.sql` counted a SIM as an account.

**Cause.** Neither was changed for v6, and their one test ended at v3.

**Fix.** The statement reads the events of each step, and finds the payer of an IMSI among the line's keys. It also derives an opening line from the first balance that the feed shows, so a provisioned account adds up too. The total counts only records.

**Test.** `reports-of-steps.txtar`.

**Cost.** None.

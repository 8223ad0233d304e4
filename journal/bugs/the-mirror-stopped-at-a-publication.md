# The mirror stopped when its database got a publication

**Found by** an independent test (a model).

**How it showed.** After `CREATE PUBLICATION ... FOR ALL TABLES`, it never wrote again.

**Cause.** PostgreSQL then refuses updates and deletes on a table with no key or replica identity, even if no row matches.

**Fix.** Those tables and every partition have `REPLICA IDENTITY FULL`. An older database gets it one partition at a time.
No identity suits every publication of only some columns or rows. Under one that forbids a write, the mirror names the remedy, and waits.

**Test.** `readers.txtar` and `from-1.5.0.txtar`.

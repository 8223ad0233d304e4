# Keys were counted as records

Found by an independent check of the promises, by a model.

**How it showed.** 20,003 accounts with a SIM each were "40,006 records" in `status`, the console, a plan and `export`.

**Cause.** The counts are of keys. Their labels date from before tables, when every key had a record.

**Fix.** A sweep's progress and a plan say "keys". `status` and `export` do so once another table has rows. The console's figure counts the rows of the table `record`. The names in JSON and of metrics stay, and their descriptions say what they count.

**Tests.** `keys-and-records.txtar`, `console-timers.txtar`.

# The mirror assumed a database of its own

**Found by** an independent test (a model).

**How it showed.** It never loaded under `transaction_timeout`. A reader with a schema of its own was told that there was no mirror. Its temporary tables held back freezing. `SQL_ASCII` was accepted, and broke a view. PgBouncer refused its settings. Its lag counted from the start of the process.

**Cause.** Each was an assumption about the server, or about being alone on it.

**Fix.** Settings are set after connecting, if the server has them. Readers go by the search path, and a new schema with the role's name does not hide the writer's tables. Entries are sent as arrays, with no temporary table. A new database must be in UTF-8. Each version's views have a transaction of their own. The lag counts from the position.

**Test.** `readers.txtar`, `refusals.txtar` and `TestTheLagCountsFromTheDatabasesPosition`.

# The mirror exited in a failover of a database that requires TLS

**Found by** an independent test (a model).

**How it showed.** It ended with "no pg_hba.conf entry", and blamed the configuration.

**Cause.** The driver joins the errors of all its tries, with and without TLS, and one of them had a code that counted as lasting.

**Fix.** Once the database has been reached, no failure to connect ends the mirror. Once it has booked a batch, no error of PostgreSQL's does.

**Test.** `two-servers.txtar`.

# A rollback to v5 dropped the usage of sessions by IMSI

**Found by** an independent test of the gateway, by a model.

**How it showed.** A termination with 60 granted seconds got 5030 under v5, and its receipt gave the same answer after v6 returned.

**Cause.** Only v6 resolved an IMSI.

**Fix.** [v5 keeps v6's duties](../v5-keeps-v6s-duties.md). Under stored rules that have no SIMs, the gateway answers such a report with 3004, so that the peer keeps it. It can be charged once v6 is back and that receipt has gone.

**Test.** `TestASessionByIMSIOutlastsARollback` and `stored-rules.txtar`.

**Cost.** v5 needs format level 4.

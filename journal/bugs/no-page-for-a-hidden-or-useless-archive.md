# Nobody was paged for a dead archive beside a live one, or for one with no snapshot

**Found by** an independent test of the alerts, by a model, with a real Prometheus.

**How it showed.** An observer knew only of the live archive, and its small lag silenced the page for the dead one. And an archive whose store was too small for a snapshot showed a lag of under a second, though nothing could be restored.

**Cause.** There was one lag for all archives, and it spoke only of the log.

**Fix.** Each archive has its own lag, and a metric that says whether its archiver reports trouble. Both page.

**Test.** `deploy/alerts_test.yml`, and `hang-up.txtar` for the metrics.

**Cost.** A gap or another flaw now pages until the archiver is restarted.

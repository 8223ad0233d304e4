# The last writes of a salvaged file reached no reader

**How it showed.** An independent tester of [the fix for salvage's warning](bug-salvage-understates-the-loss.md) salvaged a cluster under load. Three top-ups were in the restored balances, and in no feed or archive. Our new advice, to read on from `final_index`, was refused.

**Cause.** `salvage` replays the log beyond what was ever released, and threw the results away. A restored cluster's feed begins after them.

**Fix.** It writes them to `FILE.feed`, and the runbook says how a reader uses that.

**Test.** The last steps of `salvage-between-histories.txtar`, which fail without the fix.

**Cost.** A second file, of some 300 bytes for each write since the snapshot. The exporter cannot send it, so Kafka's consumers must take it by hand. That remains open, as `TestAnExporterSendsWhatWasSalvaged`.

**Attack.** Another independent tester showed on real processes that [the file may begin after the archive has ended](bug-salvage-feed-leaves-a-hole-after-the-archive.md). In three salvages under load, of about 4,000 answers each, the file agreed with the archive, the answers and the restored state. None had a migration.

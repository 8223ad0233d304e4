# A log collector that stalled stopped every voter, and one that exited killed them

**Who found it.** An independent test of faults that other systems have met, by a model.

**How it showed.** Once the pipes to their collectors were full, all voters froze at their next line, and no call was answered. If the reader exited, the replica died of SIGPIPE.

**Cause.** The replica's loop wrote its lines straight to standard error. So did the archiver, the exporter and the gateway.

**Fix.** All four log through `internal/logs`, a queue of 1 MiB with a goroutine of its own. It drops and counts what does not fit, and ignores SIGPIPE. A process that ends gives the queue two seconds to drain.

**Test.** `TestAStalledReaderCostsOnlyLinesThatAreCounted` and `TestAProcessOutlivesTheReaderOfItsLog`.

**Cost.** A copy of each line. A process that is killed may lose the lines of its last moment.

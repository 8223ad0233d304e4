# `rulebook kafka` exits if its brokers are away behind a proxy

**How it showed.** The exporter started while no broker was behind a TCP proxy, which accepted and hung up. It exited with "the brokers hung up", although it promises to wait for them. It had sent nothing, and lost nothing.

**Who found it.** An independent tester, on real processes, in two runs of two. With no proxy, it waited.

**Cause.** Brokers also hang up on a client that lacks TLS or the right password, and the exporter reports that mistake by exiting.

**Fix.** Still open, and not tried. To wait in both cases would turn that clear error into a warning without end, and `kafka.txtar` requires the error.

**Test.** `TestTheExporterWaitsForBrokersBehindAProxy` shows it.

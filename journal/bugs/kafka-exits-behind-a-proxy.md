# `rulebook kafka` exited if its brokers were away behind a proxy

**How it showed.** The exporter started while no broker was behind a TCP proxy, which accepted and hung up. It exited with "the brokers hung up", although it promises to wait for them. It had sent nothing, and lost nothing.

**Who found it.** An independent tester, on real processes, in two runs of two. With no proxy, it waited.

**Cause.** Brokers also hang up on a client that lacks TLS or the right password, and the exporter reported that mistake by exiting.

**Fix.** A hang-up proves nothing, so the exporter waits, and its warning names TLS and the password as possible causes. A broker that refuses the password in so many words still ends it.

**Test.** `TestTheExporterWaitsForBrokersBehindAProxy`. `kafka.txtar` now expects the hint as an alarm, and not as an error.

# A stopped gateway dropped its requests after five seconds

**Found by** an independent test of the gateway, by a model.

**How it showed.** On SIGTERM, with the cluster paused for 8.5 s, a termination got no answer and was not charged.

**Cause.** The drain had a fixed limit, below the timeout.

**Fix.** It has none of its own, since every request ends within four minutes. The systemd unit waits that long, and a second signal ends the gateway at once.

**Test.** `stopping.txtar`.

**Cost.** A stop takes longer while the cluster hangs.

# While the quota of long receipts was full, one event made the gateway refuse every session

**How it showed.** With `--keep-events 2h` and that quota full, one text message got a running session's termination 3004 on an idle cluster.

**Who found it.** An independent review of release 1.1.0.

**Cause.** The Go client waits for room when it gets `receipts_full`. The event meanwhile was the oldest request in admission, which takes that for overload.

**Fix.** A command can set `FailIfFull`, and the gateway does for events with long receipts. They get 3004 at once. `Once` would also have given up when a replica fails.

**Test.** `full-quota.txtar`. The reproduction failed before the fix. Its sleep is gone: the gateway's timeout is now a minute, and the event must be refused within half of that.

**Cost.** An event no longer waits for a receipt to expire while the quota is full.

**Attack.** An independent reviewer read the fix, and found no way round it. No new attack was run.

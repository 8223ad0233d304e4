# A replica or a gateway died of SIGHUP in silence, and a replica ignored SIGTERM while it waited for its port

**Found by** a model's reading, after [the same was mended in the archiver and the exporter](paused-archiver-ends-without-a-word.md).

**How it showed.** SIGHUP ended `serve` and `gy` with nothing in their logs. One closed terminal could so end every voter that was started from it.
A replica that restarted itself, and found its port taken, tried for 30 s whatever signal it got, and then exited with an error.

**Cause.** Go's default for SIGHUP is to die. The loop that waits for the port never looked at its context.

**Fix.** Both log SIGHUP and go on. That loop ends with its context, whatever it waits for. `dev` and `console` belong to a terminal, and still end with it.

**Tests.** `hang-up.txtar`, the gateway's `starting.txtar`, and `TestAReplicaThatWaitsForItsPortStopsWhenItIsTold`.

**Cost.** Closing their terminal no longer ends them.

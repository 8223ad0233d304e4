# A paused migration's progress left out what calls had converted

**Who found it.** An independent test of timers, jobs and conversions, by a model.

**How it showed.** `rulebook migration` said 2% when a third had been rewritten.

**Cause.** It gave the count of the last sweep step.

**Fix.** It gives the replica's present count, as the status does.

**Test.** `paused-job.txtar`.

**Cost.** None.

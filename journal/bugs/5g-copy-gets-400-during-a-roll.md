# A new 5G gateway refused some copies of updates that an old one had charged

**Found by** an independent test (a model), before the release.

**How it showed.** A marked copy with a later time got 400 `id_reused`, if the two releases read its update differently. So did an unchanged copy whose last container was not its latest. Neither was charged again.

**Cause.** The gateway looked for the receipt of 1.5.0's reading under one date only, and took that date from the latest container, where 1.5.0 took the last.

**Fix.** It dates that reading as 1.5.0 did, and tries the same other dates as for its own.

**Test.** `mixed-gateways.txtar`.

**Cost.** A marked update whose number another request has used takes up to 33 more look-ups before it is refused.

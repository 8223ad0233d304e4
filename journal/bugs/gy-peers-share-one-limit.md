# One Diameter peer could shut out the others, and anyone who could connect could flood the gateway's log

**How it showed.** The gateway's page admitted that one peer can use up `--max-pending` for all. In a test, 2,000 connections wrote 3,000 lines and 4.4 MB to the log in a second, most of it the Origin-Host of a stranger.

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** All peers' requests waited in one list, whose length and oldest entry decided for everyone. Every connection was logged, with whatever name it gave.

**Fix.** Each Origin-Host has its own list. `--max-wait` goes by the peer's own oldest request, and peers with few requests may overdraw `--max-pending` by an eighth, as callers may the quota of long receipts.
Lines about connections are rationed, for peers and for strangers apart. A name or a Session-Id is cut to 255 characters.

Two things stay, and neither gives a wrong answer. A storm from one peer still lengthens the others' waits, up to `--max-wait`, since they share a cluster.
And a peer may continue another's session. Failover between relays needs that. It also gives a peer nothing new: any peer can already charge any account with an event, and a session is found only under the account that the request names.

**Test.** `TestConnectionsCannotFloodTheLog`, which failed without the fix. `TestOnePeerCannotShutOutTheOthers` names peers, so it could not be run on the old code, which refused everyone at the limit.

**Cost.** Up to an eighth more requests may wait. When the cluster is lost, a peer that was idle gets 3004 only after its own first request has waited for `--max-wait`. Speed was not measured.

**Attack.** An independent tester read the fix, and found nothing. Some requests got 3004 under load, but no flood was run, and the log's rations were not tried.

# A stranger made a replica take several times its budget, in unfinished handshakes

**How it showed.** 8,000 connections with no credentials each sent most of a certificate of 255 KiB, and a replica with a budget of 228 MiB took 1.3 GB.

**Who found it.** An independent review of release 1.1.0.

**Cause.** Until its handshake ended a connection was only counted, and Go's TLS gathers up to 256 KiB before it checks anything.

**Fix.** A handshake may take 64 KiB. Those of over 8 KiB share a second, smaller limit, which allows them a quarter as much as the budget, and in which the host with the most loses its oldest.
We did not charge them to the budget itself: a stranger could then have a member's connection closed, and the largest handshake, which goes first there, may be an honest one. The opening of an HTTP/2 connection, which was not charged either, now is.

**Test.** `TestStrangersHandshakesStayWithinTheBudget`, with the tag `long`, since it takes 16,000 handshakes. It failed without the fix.

**Cost.** During such a flood from its own host, a caller whose certificate lists very many methods may have to connect again.

**Attack.** An independent reviewer read the fix, and found no way round it. No new attack was run.

# A keyed call that waited for a frozen replica's handshake ran a second time

**How it showed.** A top-up was sent again within its key's life, on a new connection to a replica that stood still for 75 s. Its caller did not give up. When the replica went on, it finished the handshake, and credited the account twice.

**Who found it.** An independent reviewer of [the fix for freezes](keyed-call-runs-twice-after-a-freeze.md).

**Cause.** [The fix for freezes](keyed-call-runs-twice-after-a-freeze.md) dated a TLS connection by when it was accepted, since no request can precede the handshake. But the caller had made its call long before.

**Fix.** Every connection counts as a second older than its acceptance, as those without TLS already did. One that waited through a stall is thus older than the stall's end.

**Test.** `TestATryThatOutlastsItsReceiptInASocketDoesNotRunAgain` (`long`) has such a call now, and failed without the fix.

**Cost.** For a second after a stall of 10 s, a new connection too loses one round of keyed calls to a retryable refusal.

**Attack.** An independent reviewer read the fix, ran nothing, and found nothing.

# Requests that are no calls crowded out the calls

**Found by** an independent test (a model), three times, with credentials that may call no method.

| The flood | What another name's calls got |
|---|---|
| Notes on a topic, beside 1 MiB of other notes | No answer to any of 240 |
| `Position`, with 16,384 other sequences each | `overloaded`, or waits of 3 s |
| Pings on 880 streams at each replica | `overloaded`, for 170 of 240 |

**Cause.** `order` and the peeks were a second way to the executor. They took no place from the governor, and paid a flat price or, on a stream, none. The governor saw their work and slowed the only thing that it can, which is calls.
A peek was also read again at the end of every turn, until a majority had attested one of them.

**Fix.** Each name has 16 places at a replica for such *errands*, and keeps one until its command is back. Pings that wait for a place share one command, so a crowd of sound clients under one name is not slowed.
A ping on a stream, and a message of gRPC's reflection, pay as any request does. A note pays by the bytes that it makes every replica hash, and `Position` by its ids. A peek is read once, unless its batch is undone.

Places alone would not do: one note at a time from each of seven voters still takes all of the executor's time. Prices alone would let ten seconds of errands pile up behind a stall.
A sum for each outlet would make notes cheap, but it changes the digest.

**Tests.** `TestEveryRequestThatIsNoCallHasAPrice`, `TestANameHasAFewPlacesForErrandsAndItsPingsShareOne` and `TestAPeekIsReadAgainOnlyIfNoBatchWillShowIt`.

**Cost.** One name can look up a million sequences a second at a replica, which is half a million lines of a file of calls.

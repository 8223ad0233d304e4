# Legal but unusual HTTP requests hung, were refused, or cost other calls their answers

**Found by** an independent test with Java, Node.js, nginx and HAProxy, by a model, and then by comparing a replica with Go's own server.

| Request | What happened | Cause |
|---|---|---|
| HTTP/2 with `Expect: 100-continue` | Java's client hung, and curl waited 1 s | Package h2 waited for the body |
| HTTP/2 with a header of 17,000 bytes | The connection ended. Of 50 other calls, all ran and 7 were answered | The framer stops decoding at its limit, and then cannot go on |
| HTTP/1 from a client that closes its own side, as `nc` does | A call ran, but got 503 `timeout`, unless it was of the plainest kind | net/http takes the end of the input for a hang-up, and ends the request's context |
| A check in HTTP/1.0 with no `Host`, or one to `LOCALHOST` | 403 on loopback | The guard against browsers wanted exactly `localhost` |
| HTTP/2 with `content-length: 0018`, or an empty `te` | The stream was reset | Both were compared as text |
| A GET over HTTP/2 whose stream stays open | It was served after 10 s | Package h2 waited for a body that means nothing |
| `OPTIONS *` over HTTP/2 | 400 | Only net/http's server answers that, and not its router |
| The feed through nginx | A write came 17 s late | nginx buffers a response, unless told `X-Accel-Buffering: no` |

**Long headers.** Raising the framer's limit only moves the edge, and each connection could then hold that much with nobody charged for it. Answering the other calls before closing would stall them on windows that are no longer read.
So package h2 now joins a block's fragments itself, charges for them, and decodes all of the block while it keeps only the first 16 KiB. The tables stay in step, and only that request gets 431. The price is 25 lines that check the fields, as the framer did.
My first form of that held an unfinished block until the connection had idled. `FuzzFrames` found it in two seconds, and a block now has the time limit of a request.

**Half-closed connections.** Over HTTP/1, a request now outlasts the end of its input. So one whose client has really gone runs to its own time limit, as a plain call always has, and a feed ends at its next writes.
Over HTTP/2, the end of the input still ends the connection, as it does at Go's server. No client can go on there without sending.

**Tests.** `TestUnusualHTTP1RequestsFareAsAtGosServer` and `TestUnusualHTTP2RequestsFareAsAtGosServer` send about 50 kinds of request to both servers, as a connection's first and as a later one. Also `TestOverlongHeadersCostOnlyTheirOwnRequest` and `TestTheFeedReachesAHalfClosedReaderAndAsksProxiesNotToHoldIt`.
h2spec passed before and after: it tries what is illegal, and little that is only rare.

# Over HTTP/2, the feed and the answers to calls overwrote each other

**How it showed.** A program that read `GET /v1/feed` and made calls on one HTTP/2 connection got lines of the feed as answers, and answers in place of lines of the feed, with no error.

**Who found it.** An independent review of release 1.1.0.

**Cause.** The connection's writer keeps each response's body as the buffer for the next. A handler that flushed went on appending to the body that it had just handed over.

**Fix.** A flush gives its buffer away. We read the other buffers that the client port reuses: the writer's frames, a stream's results and answers, and the bytes that `sortHTTP2` replays. Each has one owner at a time.

**Test.** `TestAnAnswerDoesNotOverwriteTheNextPartOfAStream` and `TestTheFeedAndCallsShareAnHTTP2Connection`. Both failed without the fix. The second now waits for its last write in the feed, in place of a sleep, and runs beside other tests.

**Cost.** One allocation for each part of a feed over HTTP/2. Not measured.

**Attack.** An independent reviewer read the fix and the handler's other hand-overs of its buffer, and ran the tests under the race detector. That found nothing here.

# A revoked caller made a replica take 2.8 GB, with gRPC requests that it may not make

**How it showed.** 220 requests of `SetRelays`, each with 500,000 empty entries, took twelve times the budget.

**Who found it.** An independent review of release 1.1.0.

**Cause.** gRPC decodes a unary request before it calls the interceptor that checks the sender. Two bytes on the wire became a string's header, and only the two were charged.

**Fix.** Each method checks the sender before its request is decoded, so a refusal keeps its details. The codec refuses any request but a stream's commands if it has over 1,100 fields and entries, which also covers `FeedRequest` from those who may send it.

**Test.** `TestAForbiddenRequestIsNotDecoded` (`long`), which failed without the fix, and `TestARequestWithALongListIsNotDecoded`. `TestEveryListInARequestIsCounted` walks the descriptors, so that no later list escapes the count.

**Cost.** Permissions are checked twice for each unary call. Not measured. The bytes of a request that is refused unread may stay charged to its connection.

**Attack.** An independent reviewer read the fix, and found no way round it. No new attack was run.

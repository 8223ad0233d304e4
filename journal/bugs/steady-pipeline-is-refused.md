# A steady pipeline was refused, and a copy in a long one still ran twice

**How it showed.** A caller that kept 32 keyed calls under way on one HTTP/1.1 connection was refused as `timeout` after 10 s, though no call had taken a second.
And a copy behind 2 MB of other calls still ran after 80 s, for the second time.

**Who found it.** An independent test of [the earlier fix](pipelined-copy-runs-twice.md) (a model).

**Cause.** Requests were dated only by when the socket was last seen empty. A window larger than one read never lets that happen.
And a socket that has been full does run dry, while old requests wait in the sender's kernel for its TCP window to open.

**Fix.** As an answer leaves, the replica peeks at what waits. If that is under 32 KiB, whatever follows it was sent later.
If it is more, the window may have closed, and an empty socket is believed only once a second has passed with no such crowd.
Marking the bytes at any depth was rejected, since it would have made the second bug certain.

**Tests.** `TestAPipelineIsRefusedOnlyIfItsRequestsMayHaveWaitedLong`, `TestUnreadCountsWhatWaitsAndLeavesItThere`.

**Cost.** One more system call for each answer to a caller that pipelines deeply, not measured. A pipeline that keeps over 32 KiB waiting for 10 s is still refused, even if its requests are young.

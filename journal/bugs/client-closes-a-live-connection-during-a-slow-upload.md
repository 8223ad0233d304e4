# The Go client took a slow upload for a dead connection

**Found by** an independent test of [the fix for dead second connections](go-client-keeps-a-dead-second-connection.md), by a model. No release had it.

**How it showed.** Through a relay that passed 10 kB a second, `upgrade` reconnected every six seconds, and staged nothing.

**Cause.** A replica sends nothing while it takes a chunk, and the client's probes queue behind that chunk.

**Fix.** Each 4 KiB that the connection has sent since it was idle earn one more probe, up to 32.

**Test.** `TestASilentSecondConnectionGetsTimeForItsUpload`.

**Cost.** A connection that dies in an upload is replaced after about 40 s, and not six.

# The Go client kept the descriptions of a lost history's versions

**How it showed.** Found by reading. In a test, a client that had met one version 2 went on describing it, and encoding calls by it, at a cluster whose version 2 was other rules.

**Who found it.** An independent review of release 1.1.0, by reading.

**Cause.** The client knew a description by its version's number alone, and an override or a restore can give that number to other rules.

**Fix.** When an answer or a pong names another history, the client keeps only the descriptions which that stream has brought, and encodes again the calls that it has not yet sent. Pongs now name the history, so on the framed protocol this comes before the first command.
Each link and each feed reads its replies by its own stream's descriptions. A call that had been sent already kept its bytes, and [that was a bug too](call-runs-in-a-lost-encoding.md).

**Test.** `TestAClientForgetsTheVersionsOfALostHistory`, which failed without the fix. It has no TLS, and so does not cover the pong.

**Cost.** Each link holds a few pointers more. A change of history costs a request for each older version that is needed again.

**Attack.** An independent reviewer read the fix, and found no way round it. No new attack was run.

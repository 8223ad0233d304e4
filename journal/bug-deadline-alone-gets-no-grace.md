# A stream's command with a deadline and no lifetime runs again, if a timely copy has a later deadline

**Open** for the framed protocol, and fixed for gRPC.

**How it showed.** A command was sent on a stream with an id and a deadline. A copy with a later deadline, such as a caller would set just before `kept_until`, arrived just after that time and ran again.

**Cause.** Only a receipt with a lifetime gets [the extra minute](bug-timely-resend-runs-twice.md). A single gRPC call was given one, and a stream's command was not.

**Fix.** A gRPC stream's command is now given one too. In the framed protocol such commands are nearly all the Go client's, under ids that it chose and never sends with another deadline.
Nothing on the wire tells those from a caller's own. Grace for all would double the receipts of every Go client, old ones included, and a cluster that uses over half its quota would refuse calls once it was upgraded.
A new field could say which is which, but an old client would not set it. The Go client of this release gives a lifetime to every id of its caller's, so only other clients of that protocol are exposed, and the Go client of 1.1 with both `ID` and `Deadline`. Either is safe if it sets a lifetime.

**Test.** `TestADeadlineOnAGRPCStreamIsEnoughForGrace`, which failed without the fix. `TestADeadlineInTheFramedProtocolIsEnoughForGrace` is expected to fail.

**Cost.** Such a receipt from a gRPC stream takes memory and quota for a minute longer. That includes the Go client's on a cluster without TLS. Not measured.

**Attack.** An independent reviewer read the fix, ran nothing, and found nothing.

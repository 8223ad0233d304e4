# A stream's command with a deadline and no lifetime ran again, if a timely copy had a later deadline

**How it showed.** A command was sent on a stream with an id and a deadline. A copy with a later deadline, such as a caller would set just before `kept_until`, arrived just after that time and ran again.

**Who found it.** An independent reviewer of [the fix for timely resends](timely-resend-runs-twice.md).

**Cause.** Only a receipt with a lifetime gets [the extra minute](timely-resend-runs-twice.md). A single gRPC call was given one, and a stream's command was not.

**Fix.** The front door gives a lifetime of a second to every command with a deadline, in the one place that dates them all. That covers both kinds of stream, and operators' commands.
A first fix left out the framed protocol, where such commands are nearly all the Go client's, under ids that it chose. Grace would double their receipts, and nothing on the wire told them from a caller's own.
Now the client marks them with `fixed_deadline`, a new field that older replicas ignore, and they get no grace. Their `kept_until` holds only for a copy with the same deadline, so the client gives no `KeptUntil` for them.
A caller can still learn such an id from an error, and must resend it with that error's deadline, as the documents now say.

**Test.** `TestADeadlineOnAGRPCStreamIsEnoughForGrace` and `TestADeadlineInTheFramedProtocolIsEnoughForGrace`, which both failed without the fix. `TestTheGoClientsOwnIDsGetNoGrace` holds the exception.

**Cost.** The Go client's commands take two bytes more on the wire. A client of 1.1.0 does not mark its ids, so they get grace. These figures are calculated, for its default timeout of a minute, 60,000 calls a second and small receipts of 70 bytes:

| Level | A receipt stays | Of the default 4 GiB |
|---|---|---|
| Either, before | 60 s | 6% |
| 2 | 61 s, since the longer life runs alongside the deadline | 6% |
| 3 | 120 s | 12% |

At level 3 that load fills the quota with receipts of about 600 bytes, where it took about 1,200. With a shorter timeout the receipts grow by more than that factor, but stay fewer than in the table.
So where such clients use much of the quota, upgrade them or raise the quota before raising the level. The minute never moves a receipt to the small quota.

**Attack.** An independent reviewer read the first fix, for gRPC, ran nothing, and found nothing.
Another read the second fix: the front door, operators' commands, sequences, calls that are passed on, and calls that the client encodes again. They ran the server's tests of grace and deadlines, and the roll from 1.1.0 and back under load, and found nothing.
They did not measure the receipts, or send a late copy at level 2.

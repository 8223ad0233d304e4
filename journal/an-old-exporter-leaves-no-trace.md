# An old exporter leaves no trace

## The problem

From release 1.4.0 on, a line of several keys' steps goes to Kafka as one record for each key. Release 1.3.0 sent it whole, under the first key. The upgrade's steps stop every such exporter before the raise to level 5.
If one runs all the same, and the brokers then lose what it sent, the next exporter sends the line in parts, and a consumer books the later keys' steps twice. That was an open bug, with an expected failure.

## No program can send that line rightly

Let line 2 hold a step for Ann and one for Bob. The topic splits lines, and its cursor is at index 1.

| | Past A | Past B |
|---|---|---|
| Who reads line 2 from the feed | An exporter of 1.3.0 | An exporter of 1.4.0, with the same credentials |
| What reaches the brokers before it is killed | The whole line, with the key Ann, the id `h:2` and the order O | Ann's part, with the key Ann, the id `h:2` and the order O |
| The consumer books | Both steps | Ann's step |
| The brokers then lose | That record | That record |

Afterwards, everything that a new exporter can ask is the same in both pasts:

- **The brokers** hold the same bytes, which are those from before line 2.
- **The cluster** has the same state. Reading the feed logs nothing, and a note that is unchanged is not logged again. The two releases' `FeedRequest` has the same fields, and names no release.
- **The consumer** cannot be asked. Its checks would not differ either: it remembers O for Ann, and nothing for Bob.

So the new exporter sends the same records in both pasts, and the consumer accepts the same of them. If an accepted record holds Bob's step, past A books it twice. If none does, past B never books it.
We send the parts, which is right in the only past that the manual allows.

## Nor can past A be prevented

| Option | Why it fails |
|---|---|
| Refuse the old exporter at the replicas | It looks like any other reader of the feed, which is a public API |
| Save cursors that it cannot read, as 1.4.0 did for lifts | With `--reset` it passes over such a cursor, and one that is already running never reads another |

So this is a limit, which docs/kafka.md states, and no longer a known issue.

## An independent check

A model that did not write this proof checked it against the source of both releases. **It holds, for any exporter or replica, with a consumer that follows the manual.**

- `FeedRequest` has the same fields in both. Neither sends metadata or a user agent of its own with it, and they share their versions of gRPC and of the Kafka client.
- Both give Ann's record the same key, `id` and `order`. Only 1.4.0 adds the header `reset`, and that is lost with the record.
- The table leaves out whatever else an exporter of 1.4.0 may have stored, such as a note or a cursor. That is no flaw. Let that exporter run in past A too, and die just before its record arrives.
- No choice of key or `order` helps, since the consumer's two checks are in the same state in both pasts, and so accept the same records.

It proves less than its heading says, in two ways:

- The consumer did see a difference, in the record's value. One that drops repeats by each step's own key and index would be right in both pasts. The manual asks for no such check.
- It covers only a loss that leaves no record or cursor of 1.3.0. If one survives, the pasts differ, and an exporter can be right.

The code for that second case had been deleted with the rest, and its two tests failed when they were put back. Behind such a cursor, our exporter forgot a lift, so that consumers dropped a write. It also split a line that may have gone whole.
A cursor is stored data, so both pieces are back: the look for lifts behind an old cursor, and `endedSplit`. So are `TestNoExporterGoesBackToASplitThatRelease130HasEnded` and the case "release 1.3.0 replaces it".
What an exporter of 1.3.0 itself sends behind a lifted cursor is no longer prevented. That is a choice to serve no such program, which this proof does not force.

## What was deleted

| Code | What it did |
|---|---|
| `byRelease130` | Knew its records by their headers. In a raised cluster, a topic with records and no note stays whole anyway |
| Saving `lifted_in` | Kept that exporter from following a lifted cursor |
| The cases of a cluster that keeps no notes | They served level 4 |

What is stored stays readable: cursors of 1.2.0 and 1.3.0, `lifted_in`, records with no `reset` header, and topics of whole lines.

Two tests went with the code: `TestALineThatRelease130SentWholeGoesWholeAfterALoss`, which is past A, and `TestRelease130CannotFollowALiftedCursor`.
`TestALiftedCursorOfRelease140IsFollowed` is new.

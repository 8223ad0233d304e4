# Who exports a topic

## The problem

The cluster keeps a note of each Kafka topic, which stands in for the cursor if the brokers lose that. A note may hold a *lift*, which raises the `order` of every later write.
Any name with `--read feed` could note any topic. A false lift, and then a lost cursor, had the exporter send old writes again with a higher order, and consumers booked them twice.

To ignore other names' notes was no cure. A standby under another name leaves true ones, and an exporter that lacks a true lift sends new writes below it, which consumers drop.

## The options

| Option | Why not |
|---|---|
| A permission in the certificate, such as `--topic charges` | Every exporter would need new credentials, even the usual one with a single name |
| Ignore other names only once an operator has listed the exporters | The default stays unsafe |
| Take every note, and stop when another name's differs | Safe, and needs no level. But any reader could then stop an exporter at the worst moment, just after a loss |
| Sign notes with a secret from the cursor's topic | Whoever can read that topic could forge them. The secret is also lost with the cursor, so after a second loss a true note fails the check |
| **The first name to note a topic owns it, and an operator may list more** | Chosen |

A false note is refused as it arrives, so the true exporter never meets it, and needs no step. The check is in the state machine, and so needs level 6: in the server, two voters could each admit a first note.

A first guess was that refusing writes was enough. It is not, since a reader can come first, before the topic's first run, or while its exporter reaches only observers.
So a name that does not own a topic is not given its notes either. Its exporter stops before it sends anything, and prints the command that settles the matter.
For the same reason, a topic that several names noted at level 5 belongs to none of them until an operator lists its exporters.

A list hides the other notes, and does not delete them, so a mistyped one can be put right.

## What it costs

A standby under an unrelated name needs one command, once. Without it the standby still follows the cursor, and stops only where it would have to write or believe a note.
A reader can still take a topic's name before its first run. That shows at once, and loses nothing. An exporter's own key can still leave a false note, but it can write false records too.

## Tests

`TestAnotherReadersNoteLiftsNoOrder`, `TestATopicTakesNotesOnlyFromItsExporters`, `TestAStrangerFollowsTheCursorButNeitherLiftsNorBeginsATopic` and `kafka-lifts-only-with-a-note.txtar`.
The first was an expected failure beside a stand-in for the cluster. It now runs against a real one, since that is where the note is refused.

# Migrating without closing

An upgrade may rewrite every record. At 2.5 to 2.9 µs a conversion (`BenchmarkRewrite5m`), 30 million take over a
minute of one core.

| Option | Why not |
|---|---|
| All in the activating command | Nothing is answered for that minute |
| Bounded steps, with other commands refused until the last | The same, politely |
| Old rules for old records, new rules for new | A transfer between the two has no single version |
| Convert on touch only | It never ends, and conversions pile up for ever |

So a record carries its layout. From the activation on, a command converts what it touches, and ordered sweep steps
convert the rest. A conversion sees one record and the time of the activation, and has its own fuel. No command can tell
who got there first, which is why a conversion stays even if its command is declined.

## A sweep step

A step gathers old records in hash order, converts them, and stores them. It ends at a number of records, of fuel or of
bytes, or when it has passed over 16 records for each that it may convert. Without that last bound, a repair of three
records would look at 30 million in one step. Results are taken in order until the fuel is spent, so conversions
[run on several cores](parallel-execution.md) and give the same step.

## Stuck records

We first meant to mark a record whose conversion fails. A repair would then have to clear the marks, and a refused command
would change the state. It turned out that no mark is needed: an old record behind the sweep's cursor is stuck, and a repair
moves the cursor back. A command that touches a stuck record tries the conversion again, and is refused. So is a write
or a delete that never reads the record, or the count of stuck records would be wrong. The cost is that a stuck record
is listed only once the sweep reaches it.

## What one command can cost

At first one command could touch about 900 unconverted records, each with 1,000,000 fuel of its own. A bound on the sum of
that fuel would make the answer depend on how far the sweep had got. So the limit is on records touched, converted or not:
128. That still allows 129,000,000 fuel, but only to rules whose conversion is that slow, and only once for each record that it converts.

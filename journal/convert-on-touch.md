# Migrating without closing

An upgrade may rewrite every record. At 2.5 to 2.9 µs a conversion (`BenchmarkRewrite5m`), 30 million take over a
minute of one core.

| Option | Why not |
|---|---|
| All in the activating command | Nothing is answered until it ends. Measured below |
| Bounded steps, refusing commands on records that they have not reached | Most callers wait for the sweep. Measured below |
| Old rules for old records, new rules for new | A transfer between the two has no single version |
| Convert on touch only | It never ends, and conversions pile up for ever |

So a record carries its layout. From the activation on, a command converts what it touches, and ordered sweep steps
convert the rest. A conversion sees one record and the time of the activation, and has its own fuel. No command can tell
who got there first, which is why a conversion stays even if its command is declined.

## Against refusing, and against stopping the world

This is the project's central claim, so we built both rivals, each as well as a small change allows.

- **Refusing** (39c145d, removed in 07f0f1d). A command that meets an old record, to read or to write, is refused as retryable, and the client
  backs off and sends it again. Callers wait for the sweep, so it runs flat out.
- **Stopping the world** (6a51b60, removed in bb96071). The activating command converts everything, on all workers. We spared it the undo log, which
  would be a second copy of the records. So it could not survive a change of leader at that moment without starting again from a snapshot.

The drill upgraded Lanterna from v1 to v3 under each, with the mix and keys of `rewrite-5m.json`. In every run, every command was answered, and rightly.
A wait includes its retries. The rewrite counts from its submission, and the p99 is over that time.

**Seven 8-core machines at three sites,** 3 million accounts, 60,000 commands a second from 1,000 clients. One run each:

| | p99 | Longest wait | Commands refused | Nobody answered for | Rewrite |
|---|--:|--:|--:|--:|--:|
| **On touch** | **27 ms** | **34 ms** | **0** | | 10.3 s |
| Refusing | 9,601 ms | 12,697 ms | 276,526 | 15 ms | 9.6 s |
| Stopping the world | 3,211 ms | 3,607 ms | 113,764 | 3,076 ms | **4.1 s** |

The 34 ms is of the rewrite's two windows. That run also had two stalls of the network, one before the upgrade and one after the rewrite, the later with a wait of 519 ms.

**One shared machine,** 1 million accounts, 10,000 a second from 99 clients. Other work kept its 32 cores at load averages of 110 to 280,
so only the order of magnitude counts. Medians of three runs, with their ranges:

| | p99 | Longest wait | Commands refused | Rewrite |
|---|--:|--:|--:|--:|
| **On touch** | 81 ms (73–84) | 156 ms (151–167) | 0 | 13.5 s (11.4–16.6) |
| Refusing | 13.7 s (6.2–19.5) | 17.7 s (8.1–24.0) | 66,770 (22,574–113,995) | 15.9 s (5.9–22.9) |
| Stopping the world | 3.3 s (2.2–3.7) | 3.6 s (2.3–4.0) | 15,698 (1,705–18,305) | 4.5 s (3.2–5.4) |

We measured those two changes on top of e7545ed, and converting on touch at e7545ed on one machine and at bb2f93c, which paces the sweep a little differently, on seven.

- **Converting on touch takes longer.** Stopping the world ends two to three times sooner, at about a million records a second. But its silence grows with the state:
  30 million accounts would mean about 30 s. We did not run the rivals at that size.
- **We had thought that refusing was a polite way to stop the world. It is worse.** The cluster never falls silent, but a caller waits for the sweep to reach its account,
  and then for the rest of a back-off of up to 2.5 s. A busy account comes no sooner than any other. Its sweep was hardly quicker than ours, probably because
  each retry is ordered and run up to its first record.
- We first paced the refusing sweep to keep replicas 95% busy. Its one run on the shared machine (longest wait 16 s) lies within the range above, so we cannot say which is better.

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

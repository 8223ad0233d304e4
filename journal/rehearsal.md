# Rehearsing an upgrade

Attestation cannot catch a tariff that is wrong on every replica. We wanted to run the next rules on real records and real
commands before they count, without touching the state or the clients. [docs/rehearsal.md](../docs/rehearsal.md) says what we built.

## Which commands, on which state

Replaying the last commands on the present state is easy and wrong: every `open` finds its account there, and every report finds its
reservation spent. We weighed three pairs that do belong together, and built only the last.

| | Why not, or why |
|---|---|
| The last snapshot, and the log after it | Loading it doubles the state, and each replica's is at another index. |
| A view, and the commands that follow it | Free until asked for. But an idle cluster has nothing to show, and a quiet one makes the operator wait. |
| A view, less the undo logs of the last batches | The machine writes those logs anyway. The answer is there at once, however long ago the commands came. |

So each replica copies its last 8 MiB of calls and undo logs (`past`): 15,000 to 33,000 of Lanterna's calls in our runs. That is the one
cost on the way of a command: 2.8 to 7.3 µs for a batch of 60 (`BenchmarkRemember`, at a load average of 125 on 32 cores), or 1 to 2% of executing it.
At first a batch that replaced over 128 KiB was not copied, to spare the top rates. That [left some rehearsals few calls](bugs/rehearsal-after-a-large-batch-has-few-calls.md).

The replay does not run in a `machine`, whose table would have to read through to a view. It keeps the machine's limits in a hundred lines of its own,
and `TestReplayRepeatsHistory` requires that the active rules give the very answers that clients got, through resends, rewinds and a migration.
Whether the activation would be accepted is asked of a real machine, with no records.

## One index on several replicas

We first planned a new kind of command to pin the views. Then every replica that replays the log would take a view, and an older binary would halt.
Instead the chosen replicas are told a random id, and pin the end of the batch that holds a ping with it. The ping is sent already expired, so it
keeps no receipt. The view waits for its attestation beside the batch's receipts, and a rewind drops both.
In 40 simulated storms, 1,373 comparisons of scenes for one cue found no difference, and 266 waits were abandoned.

At first a replica searched a batch's bytes for the id, to save parsing it. That was wrong once batches of over 4 KiB were compressed: a match that ends inside
the id hides it. In 50,000 batches of 100 charges, 331 random ids (0.7%) could not be found, and each would have cost a rehearsal a 15 s wait and another try.
The replica now looks at the parsed commands, which it needs anyway (`TestACueIsFoundInACompressedBatch`).

Budgets are in fuel and bytes, never in time, and tallies are added in the table's order. Otherwise two replicas would stop at different
records, and could not be compared.

## Totals are compared record by record

Two sums would be enough to show lost money, but not whose, and a loss could hide behind a gain. Asking each version for each record's share
costs two more calls a record, and names the accounts. It also works on a sample, and in a migration.

## New failures warn, and do not block

Lanterna's `bad` showed 10 new failures in 19,257 commands, with the panic's text. We let that go ahead. A failed command changes nothing,
the version can be rolled back, and probation does so by itself above 1%. A method that is removed on purpose looks just the same.
If every such plan needed `--force`, people would pass it by habit, and it also overrides lost money.

## Claiming no more than it saw

An independent check found four ways in which a plan overstated. The console said "Total money unchanged" of a sample of 45%. A rehearsal that replayed nothing "passed".
So did a conversion that blanked 500,000 records. And a replica that had been away showed an older plan as the latest. We had decided only what *blocks* an upgrade,
and had let "not blocked" be shown as "passed". A plan now has one of four outcomes, and every total carries the share that it covers.

**Fields.** Totals see only what the rules declare, so the plan also compares each record before and after, field by field. We tried two ways, on 200,000 of Lanterna's records
(v1 to v3, one thread, a busy machine, from a profile of four rehearsals). The rest of a rehearsal takes 3.8 µs a record.

| | µs a record |
|---|--:|
| Write both records as JSON, and compare the text of each field | 6.8 |
| Take both apart with `schema.Record`, and write JSON only for examples, and for fields whose type changed | 1.5 |

We had guessed that the first would add about half, and it nearly tripled the time. The rehearsal's times under "Figures" are from before either.
An emptied field warns and does not block: Lanterna's own conversion drops what has expired, and a block that people force by habit would also wave through lost money.
A list is one field, so a conversion that keeps its length and blanks its elements shows as a change with examples, and raises no warning.

**The latest plan.** The client leaves a plan at the voters that serve. We could have put plans in the replicated state, but they run to hundreds of kilobytes, and a dry run
should leave nothing behind. We could have logged only the index of the last cue, but then a replica that missed the plan, or any observer, could say only that it does not know.
Instead a replica asks the voters for anything later than its own, as the console's survey does, and will not answer without a majority.

## Too slow

A clock on a busy machine says little. So we take the thread's processor time, the least of the replicas' figures, and block only if fuel,
which is the same everywhere, also rose by a quarter. Our first model divided all of a command's cost among the workers. It promised the
rewrite of 5 million records in 5 s, which [parallel-execution.md](parallel-execution.md) rules out, so 2 µs a task now count as serial.
We have not checked the estimate against a real rewrite.

## Figures

Seven replicas and 5 million accounts, under the drill, on one machine of 32 cores **that other work overloaded throughout**.
Times are the rehearsal's own, without staging and compiling.

| Offered | Load average | Price change | Rewrite, every record | Clients |
|---|---|---|---|---|
| 60,000/s | 140 to 275 | 18.9 s, and 7.6 s | 43.7 s | The cluster was not keeping up, 25 s before the first rehearsal |
| 15,000/s | 117, then up to 306 | 1.3 s | 51.4 s | None refused or unanswered; see below |

Neither run had a violation. In the second, a window's write p99 was 29 to 91 ms before any rehearsal, 85 ms in the price change's,
131 to 584 ms during the rewrite's, and 35 to 77 ms after. The load average rose from 110 to 306 in that same minute, so we cannot say how much of
that was the rehearsal's three threads on each of three replicas.

So we alternated: 1 million accounts at 15,000/s, five spells of rehearsing the rewrite with pauses between, at a load average of 150 to 210.
A window's write p99 had a median of 83 ms (45 to 198) in the eleven windows with a rehearsal, and 59 ms (46 to 152) in the eight without.
The slowest command took 313 ms, and none was refused. With no core to spare, a rehearsal does cost clients something.

**On seven machines of 8 cores they stay within their limits.** With 5 million accounts at 60,000/s (98473b7, one run), a price change was rehearsed in 1.6 s and the rewrite
of every record in 15 s. The windows of those 25 s had a p99 of 29 to 35 ms, the slowest command took 110 ms, and none was refused.
That run's worst windows, 84 ms in its first and 55 ms later on, had no rehearsal in them.

Over the rewrite's rehearsal, peak memory grew by 500 to 640 MiB on the three replicas that took part, and by 320 to 470 MiB on the rest.
The first run peaked at 4.2 GiB, with its queues full.
